# Bug 44: 64 trainings at once killed each primary in turn

Found by an independent check: stress.

**How it showed.** 64 tenant indexes reached 1,024 vectors together, at under half of `--max-memory`. The primary was killed, and so was each successor.

**Cause.** Each index started its own training, of up to 85 MB at 768 dimensions.

**Fix.** The process runs at most four, across leaderships too. One starts only if its peak is free, and batches leave that memory alone. Its outcome enters a record only if the new code table fits. `used_memory` now counts quantizers, and 32 KiB for each table that has a vector.

**Cost.** With many indexes, the last gets its codes later. Until then it is searched by exact distances.

**Test.** `start_a_training_only_when_its_memory_is_free` in `crates/store/src/tests/memory_limits.rs`.
