# Counting the repetitions of rare words

**Problem.** Scores need each word's frequency in a value. The second to eighth occurrence were each a term in a table of their own, a *level*, at 64 bytes. Texts that repeat rare words took four times their memory
in 0.3.0, and a full node of that release did not start ([bug 46](filter-memory.md)).

| Option | Weakness |
|---|---|
| A count in each term's entry | 8 more bytes for every term, tags included |
| A hash table by term and row | 10 to 21 bytes for each row, and a level cannot be listed |
| A list of counts that becomes levels once it is long | One write can convert the lists of all its words, at 5 KB each, which no charge foresees |
| **The first 64 rows that repeat a word keep a count for good, and later rows go to the levels** | A search reads up to 64 more entries for each word and segment |

An entry has 32 bits: the term among the 16 that share an allocation, the row's offset, and the count. A level is the union of both parts, so the bounds of MaxScore and all scores are as before.

`used_memory` in MiB. Each document has 10 words, each eight times, unless a row says otherwise.

| Documents; vocabulary | 0.3.0 | Before | Now |
|---|---|---|---|
| 20,000; all words new | 28 | 115 | 30 |
| The same, each word twice | 16 | 30 | 19 |
| 40,000; 100,000 | 48 | 205 | 51 |
| 100,000; 5,000 | 71 | 132 | 62 |
| 100,000; 300 | 44 | 74 | **67** |
| 10,000 with 400 words of a Zipf distribution | 86 | 70 | 69 |

Full nodes of 0.3.0 in 1 GiB, at 544 MiB, now start with 594 MiB for the first row and 461 for the third.

**What remains.** A frequent word that every text repeats is a posting in each level. Storing a row only in its highest level would end that, but each further occurrence would move it.

**Cost.** The CPU time of the Zipf load was 1.48 s before and 1.66 s now, and lower for the rare words, in one run each on a saturated machine. Searches were not timed. The charge of a write still assumes levels.
The estimate for a rollback counts the levels that 0.4.0 would have, exactly, and samples their sizes.

**Tests.** `count_the_repetitions_of_rare_and_frequent_words_under_churn`, `index_repeated_rare_words_in_about_the_memory_of_single_ones`, and the model in `tests/test_ranking.py`.
