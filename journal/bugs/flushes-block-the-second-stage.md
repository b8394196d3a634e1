# In disk mode, the second stage takes several times as long under updates

Found by an independent tester (a model), whose part was the sync.

**Cause.** Writing a chunk and flushing the stream's vectors took one lock for the whole file. A flush holds it while it waits for the log's fsync and
writes thousands of scattered slots. The chunks of all connections also took turns.

**Fix.** Both lock only the pages that they write (`vectors/src/range_lock.rs`).

**Test.** `install_a_chunk_during_a_flush_of_other_slots` in `crates/vectors/tests/absent_slots.rs`.
