# Bug 67: one client stalled the others

Found earlier, and by an independent check: stress. Partly fixed.

| How it showed | Cause | Fix |
|---|---|---|
| 30,000 `HSET`s on one hash took 25 s | Each command scanned all fields several times | A batch indexes the fields of a hash of over 128 that it edits repeatedly: 0.5 s. `HDEL` may then reorder that hash. |
| A text load blocked a replica's reads for a second | `apply` splits a record's text under the publish lock | A batch, and a step of background work, end at 256 KiB of indexed text |
| A new index with one document waited for an unrelated backfill | One version in the catalog said which indexes were ready | The catalog lists finished backfills (format version 3). Up to eight passes take turns, and indexes without work split off from a busy pass. |
| A new index waited for an unrelated `FT.DROPINDEX DD` | The deletion came first and filled every step | It takes turns with the backfills |
| 2,000 `HGET`s of 100,000 fields in a writing transaction made writers wait 5 s | Each read decoded the stored hash again | The batch keeps it decoded and indexed, as for edits. `EXISTS`, `TTL` and `EXPIRE` decode nothing. |
| A `DEL` of 495,000 documents with text blocked reads for 10 s, and one text of 18 MiB for 1.6 s | `apply` wrote a whole record in one hold of the publish lock | After 50 ms it releases the lock every 10 ms, also between two terms of one text. Each hold is a step of the undo log, and reads pin the position before the record. The slowest read took 1.3 s and 0.3 s, with seven nodes on four cores. |
| The primary handed over during that `DEL` | A voter counted as stalled 10 s after a commit that it had not applied. With slices, the node that serves the reads finishes last. | A record that has only work in memory left counts as progress |
| `FT.INFO` waited for the end of a sliced record | The undo log has no counts | It counts the stored documents, and replaces the changed ones by their old versions |
| All reads waited if a large record also hid expired keys, ended a backfill, or shared its batch with `FT.CREATE` | Any change of the catalog prevented slices | Only a created or dropped index does, and the planner puts that and another client's large transaction in separate records |
| While a text was indexed in slices, the estimate of a filtered search was off by that document, so its plan could differ from an idle node's | The correction assumed that the document's postings were complete | It looks that document's rows up in the postings |

Releasing the lock was not enough: a search takes it hundreds of times, and would wait for one hold each time. So `apply` pauses for as long as a hold if a reader has waited.

That first let [reads stall the record](reads-stall-sliced-record.md).

**Cost.** Under reads, such a record takes about twice as long, and so writes wait longer. Each of those reads examines the documents written so far.

**Still open.** A transaction is planned and committed as a whole, so other writes wait for it. Letting them pass would need a check for conflicts, and a new plan of the graph edits after each one. A record takes one hold if one transaction also creates or drops an index, or if the documents that it replaces exceed the undo log's limit.

**Tests.** `crates/store/src/tests/sliced_records.rs` reads after every document and term of random records. `keep_a_leader_that_publishes_one_record_for_long_unless_it_is_stuck` is in the consensus simulation. `finish_a_small_backfill_before_a_large_one` and `…_before_the_deletion_of_an_unrelated_index` in `crates/store/src/tests/index_lifecycle.rs`, and `divide_a_text_load_into_small_records`, `read_a_wide_hash_repeatedly_in_a_transaction_that_writes` and `edit_a_wide_hash_repeatedly_in_one_batch` in `crates/store/src/tests/limits.rs`.
