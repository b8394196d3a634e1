# A saturated disk counted as hung

**Found by** an independent tester (a model) of the clients. It is a regression of the fix for [hung disks](hung-disk-holds-routed-reads.md), and was never released.

**How it showed.** Two nodes in disk mode had 300 reads/s each, and 64 closed-loop clients searched through a router with `TIMEOUT 0`. 303 of 373 searches got `LOADINGDATA`, where 0.4.0 answered 398.

**Cause.** A read of 1 s counted as a hang, and a node's own queue is that long on such a disk. Each node returned all routed reads to the router, which restarted them on the other.

**Fix.** A disk counts as hung only if none of its oldest reads has finished for 1 s. Newer reads do not count, because they can finish from the page cache, or be refused by the kernel.

**Result.** 398 answers and no error. There is none either at 100 reads/s, with 256 clients, or for exact searches. Beside a hung disk the longest wait is still 1.1 s.

**That fix was not stable.** After both disks had stood still for 2 s, all 1,008 searches of the next 15 s failed. Each restart adds prefetches to a disk's queue, and those cause the next stall. A batch that another node has had now returns only after a stall of 10 s. The same runs then have no error, and their full rate.

**It also kept reads on one slow disk** for 8 to 26 s, beside healthy nodes, as a second tester (a model) showed.

| Rule for a disk that advances, with a read of 1 s | One slow disk | Two saturated disks |
|---|---|---|
| Keep its reads | 8 to 26 s | 398 answers |
| Return them once for each slowdown, without the rule of 10 s | 2.9 to 6.6 s | Up to 94% fail |
| Return first attempts | 1.4 s | 244 answers; errors after a stall of 2 s |
| **Return first attempts if a ready node has its vectors in memory** | As the preceding row | As the first row |

**What remains.** If all nodes are in disk mode, or a read moves to a second slow disk (a third tester saw 20 s), the reads in a slow disk's queue wait for it. A node does not know the latency of another's disk. `tests/known_issues/test_slow_disks.py` shows the second case as an expected failure, with disks that stand still for less than 10 s.

**Tests.** `report_no_stall_while_a_long_queue_advances` in `crates/disk/src/read_stall.rs`, and `return_a_rerouted_batch_only_after_a_long_stall` and `leave_a_slow_disk_only_for_a_ready_node_with_all_vectors_in_memory` in `crates/server/src/forwarding/disk_stall.rs`.
