# Bug 53: deletes freed no memory, or added some

Found by two independent checks: stress, and semantics.

**How it showed.** After 90% of the documents were deleted at the limit, writes still got `OOM`. In disk mode, deleting half of a dropped index's documents moved the other vectors into memory.

**Cause.** Each of the up to 4,000 document buffers kept its last 2 to 3 MiB. A dropped table was evacuated when half empty, wherever its vectors were. At the limit it was not evacuated at all, so scattered deletes freed nothing there.

**Fix.** A buffer grows and shrinks in steps of 64 KiB or an eighth of its length. Of 512 MiB, 72 remain after the deletes. A table is evacuated only if its vectors take no more memory in their documents than the table does. That goes on at the limit, in the order of the slots, which are cleared as it proceeds.

**Tests.** `keep_the_vectors_of_a_dropped_index_on_disk` and `free_a_sparse_dropped_table_at_the_limit` in `crates/store/src/tests/memory_limits.rs`, and the test in `state/src/keyspace/buffer.rs`.
