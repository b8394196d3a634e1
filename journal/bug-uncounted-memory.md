# Two kinds of memory that no budget counts

Noted during the fixes of [bug 43](bug-43-text-kills-voters.md) and the other memory bugs. Open.

| How it shows | Cause | Attempts | Test |
|---|---|---|---|
| After heavy churn a node of 1 GiB can refuse writes with `OOM` below `--max-memory` | The allocator's partly used pages can hold 150 MiB or more | [Collecting on each thread](memory-charges.md) returned only 10 to 25 MiB. With a [purge delay of 0](bug-large-replies-kill-full-node.md#many-arguments-and-small-buffers), 30 minutes of random load peaked at 772 MiB and did not show it, but that delay frees only whole pages. | None: it depends on the allocator's state after a long load |
| A node with its `--data-dir` on a tmpfs is killed while it is filled | The files' pages count toward the cgroup, but are not resident in the process | None | `test_refuse_writes_before_files_on_a_tmpfs_fill_the_cgroup`, expected to fail |
