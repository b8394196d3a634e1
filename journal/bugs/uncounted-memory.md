# Memory in the allocator's partly used pages

Noted during the fixes of [bug 43](43-text-kills-voters.md) and the other memory bugs. Open.

**How it shows.** After heavy churn a node of 1 GiB can refuse writes with `OOM` below `--max-memory`.

**Cause.** The allocator's partly used pages can hold 150 MiB or more, which count toward the process but not toward `used_memory`.

**Attempts.** [Collecting on each thread](../memory-charges.md) returned only 10 to 25 MiB. With a
[purge delay of 0](large-replies-kill-full-node.md#many-arguments-and-small-buffers), 30 minutes of random load peaked at 772 MiB and did not show it, but that delay frees only whole pages.

**Test.** None: it depends on the allocator's state after a long load.
