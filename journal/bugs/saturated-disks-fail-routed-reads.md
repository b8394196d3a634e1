# A saturated disk counted as hung

**Found by** an independent tester (a model) of the clients. It is a regression of the fix for [hung disks](hung-disk-holds-routed-reads.md), and was never released.

**How it showed.** Two nodes in disk mode had 300 reads/s each, and 64 closed-loop clients searched through a router with `TIMEOUT 0`. 303 of 373 searches got `LOADINGDATA`, where 0.4.0 answered 398.

**Cause.** A read of 1 s counted as a hang, and a node's own queue is that long on such a disk. Each node returned all routed reads to the router, which restarted them on the other.

**Fix.** A disk counts as hung only if none of its oldest reads has finished for 1 s. Newer reads do not count, because they can finish from the page cache, or be refused by the kernel.

**Result.** 398 answers and no error. There is none either at 100 reads/s, with 256 clients, or for exact searches. Beside a hung disk the longest wait is still 1.1 s.

**Test.** `report_no_stall_while_a_long_queue_advances` in `crates/disk/src/read_stall.rs`.
