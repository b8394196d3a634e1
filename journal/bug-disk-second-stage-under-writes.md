# The second stage of a disk-mode node is slow under vector updates

Found by an independent tester (a model). Open.

**How it showed.** At 100,000 × 768, with 2 ms added to each direct write, the vectors arrived in 5 s without updates and in 23 s under
4,000 updates/s. That is one run each, on a loaded machine. Until they have arrived, the node cannot vote or write a checkpoint.

**Cause.** Not traced. Probably each chunk waits for `flush_lock` (`vectors/src/install.rs`), which the flusher holds for a whole flush.

**Fix.** None was tried.

**Test.** None: no promise gives a limit for the duration.
