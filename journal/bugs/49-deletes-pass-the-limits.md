# Bug 49: `HDEL` and `EXPIRE` passed the limits

Found by three independent checks: semantics, operator, and stress.

**How it showed.** During a paused backfill, `HDEL` indexed each document and got the node killed. On a full disk, `HDEL` of a small field from large hashes used up the checkpoint's space, and `FLUSHALL` failed for good. A transaction of 99,000 `EXPIRE`s built a record of 240 MB and got the node killed.

**Cause.** Admission went by a command's name. Each of these rewrites a whole document, and brought it to the newest catalog version.

**Fix.** Admission goes by the [charge](43-text-kills-voters.md).

- `EXPIRE` leaves a document to the backfill, and so does `HDEL` at a limit. At first `HDEL` always did, which a model check saw through a later `FT.DROPINDEX DD`. An `HDEL` that makes a document valid for an index, or adds it to a `SKIPINITIALSCAN` index, gets `OOM` at a limit.
- The copies of a record must fit the free memory of the primary and of each follower that cannot drop its data. Followers report it.
- The documents in a record, counted twice, must fit the disk space that the next checkpoint does not need, on the primary and on a quorum. This also covers a large `HSET` just above the reserve, and a drop's rewrites. While nothing is spare, 4 MiB of documents are still rewritten.
- A node that may drop its data counts a record's terms before it applies one that could exhaust its process. At first a replica that had just lost its primary applied it anyway, and was killed in one test run of ten.

**Cost.** A transaction that changes hundreds of MiB gets `OOM` on a small machine. Reports are up to 150 ms old.

**Tests.** `refuse_a_record_whose_copies_exceed_the_free_memory_but_delete_any_key` and `rewrite_few_documents_while_the_disk_has_nothing_to_spare` in `crates/store/src/tests/memory_limits.rs`; `tests/storage/test_node_memory.py`.
