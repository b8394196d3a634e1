# The second stage of a disk-mode node is slow under vector updates

Found by an independent check.

**How it showed.** At 100,000 × 768, with 2 ms added to each direct write, the vectors arrived in 5 s without updates and in 23 s under
4,000 updates/s. That is one run each, on a loaded machine. Until they have arrived, the node cannot vote or write a checkpoint.

**Cause.** Each chunk waited for `flush_lock`, which the flusher holds for a whole flush, its wait for the log included. The chunks of all connections
also took turns.

**Fix.** Chunks and flushes lock only the pages that they write (`vectors/src/range_lock.rs`), which still keeps two writers of one sector apart.

| 100,000 × 768, alternating runs on a shared disk | Before, s | After, s |
|---|---|---|
| 2,500 writes/s | 5.7, 6.2, 5.6, 5.7 | 1.4, 1.6, 1.6, 1.7 |
| 1,500 writes/s, beside a compiler | 2.4, 3.4, 3.8 | 1.6, 6.5, 1.2 |

**Cost.** Several chunks can now be queued on the disk ahead of a flush or of the log's fsync.

**Test.** `install_a_chunk_during_a_flush_of_other_slots` in `crates/vectors/tests/absent_slots.rs`.
