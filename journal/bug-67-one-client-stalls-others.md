# Bug 67: one client stalled the others

Found earlier, and by an independent tester (a model): stress. Partly fixed.

| How it showed | Cause | Fix |
|---|---|---|
| 30,000 `HSET`s on one hash took 25 s | Each command scanned all fields several times | A batch indexes the fields of a hash of over 128 that it edits repeatedly: 0.5 s. `HDEL` may then reorder that hash. |
| A text load blocked a replica's reads for a second | `apply` splits a record's text under the publish lock | A batch, and a step of background work, end at 256 KiB of indexed text |
| A new index with one document waited for an unrelated backfill | One version in the catalog said which indexes were ready | The catalog lists finished backfills (format version 3). Up to eight passes take turns, and indexes without work split off from a busy pass. |
| A new index waited for an unrelated `FT.DROPINDEX DD` | The deletion came first and filled every step | It takes turns with the backfills |
| 2,000 `HGET`s of 100,000 fields in a writing transaction made writers wait 5 s | Each read decoded the stored hash again | The batch keeps it decoded and indexed, as for edits. `EXISTS`, `TTL` and `EXPIRE` decode nothing. |

**Still open.** One record is still planned and applied as a whole. A `DEL` of 495,000 keys or a `MULTI` of 60,000 inserts makes other writes wait for seconds, and one text of many MiB blocks reads. Publishing a record in slices would rewrite `apply`.

**Tests.** `finish_a_small_backfill_before_a_large_one` and `…_before_the_deletion_of_an_unrelated_index` in `crates/store/src/tests/index_lifecycle.rs`, and `divide_a_text_load_into_small_records`, `read_a_wide_hash_repeatedly_in_a_transaction_that_writes` and `edit_a_wide_hash_repeatedly_in_one_batch` in `crates/store/src/tests/limits.rs`.
