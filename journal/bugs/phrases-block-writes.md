# Phrases blocked writes, and outlasted their `TIMEOUT`

Found by an independent tester (a model), whose part was queries.

**How it showed.** A search of 20,000 phrases stopped all writes for seconds. A phrase of 50,000 equal words kept a core busy for minutes after its reply.

**Cause.** A search evaluated its filter on each changed document under the publish lock, whose holds were bounded by bytes of documents and not by the size of the filter. A phrase check tracked every partial match, in (words of the value) × (words of the phrase) steps.

**Fix.** `visit_document_copies` passes documents without the lock. The phrase check is that of Knuth, Morris and Pratt. A cancelled read skips the remaining text conditions of a document.

**Cost.** A copy of each examined document that the undo log lacks.

**Test.** `test_accept_writes_while_a_search_checks_a_changed_document`, `test_check_a_repetitive_phrase_in_linear_time` and `find_each_phrase_of_two_distinct_words`.
