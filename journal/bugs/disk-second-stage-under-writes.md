# The second stage of a disk-mode node is slow under vector updates

Found by an independent check. Open.

**How it showed.** At 100,000 × 768, with 2 ms added to each direct write, the vectors arrived in 5 s without updates and in 23 s under
4,000 updates/s. That is one run each, on a loaded machine. Until they have arrived, the node cannot vote or write a checkpoint.

**Cause.** Each chunk waits for `flush_lock` (`vectors/src/install.rs`), which the flusher holds for a whole flush. The chunks get the time that
flushes leave.

**It always ends.** A flush writes at most 64 MiB, the lock is fair, and a slot never becomes absent again. At 40,000 × 768, with 10 ms added to each
direct write, the stage took 15 s without updates and 72 s under 1,200 updates/s, without lag. That is one run each.

**Fix.** None was built. More turns for the chunks would make a serving replica lag. A lock for each range of slots would not, but it changes the rule
that keeps two writers of one sector apart.

**Test.** `install_a_chunk_during_a_flush_of_other_slots` in `crates/vectors/tests/absent_slots.rs`, an expected failure.
