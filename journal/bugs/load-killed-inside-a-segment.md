# A load that did not fit was killed while it built its filter indexes

Found by starting this release on a full directory of 0.3.0 whose texts repeat rare words.

**How it showed.** In 1 GiB the kernel killed the node, which should have named the sizes and gone on running.

**Cause.** A manifest of an earlier release understates the memory, so the first check passed. The check before each segment reserved 0 bytes, which always succeeds. And one segment can take hundreds of MiB.

**Fix.** The build of a segment waits for 1 MiB of free memory after every 16,384 values and every 1,024 terms. If that fails, all threads stop and the load is discarded.

**Cost.** One read of `/proc/self/statm` for each check.

Such data [now fit](../repeat-counts.md), so the test has distinct words of the same total size.

**Test.** `test_keep_running_with_a_checkpoint_whose_indexes_do_not_fit_the_process`.
