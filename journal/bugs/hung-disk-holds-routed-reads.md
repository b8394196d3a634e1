# A replica whose disk hung held routed reads without end

**Found by** an independent tester (a model) of the changes to overloads.

**How it showed.** One of two replicas in disk mode was throttled to 16 bytes/s. Six of 16 connections to the router had no reply for 40 s, beside two idle nodes.

**Cause.** A node sends heartbeats while a read is unfinished, whether or not that advances, and the router waits for such a node.

**Fix.** A node counts its unfinished reads of vectors. Once one is 1 s old, it reports 1 s more as its queue and, if another node is ready, returns its routed reads to their senders.
Leaving the routes was rejected: a fault of all disks would then also fail the reads that need none.

**Wrong first step:** a warning in the log. With it the node stopped answering `INFO` and the reads still hung, presumably because the log was on that disk.

**Result.** In the tester's script the longest wait is 1.1 s, and no search fails.

**What remains.** Direct clients of that node still wait, and reads of payloads are not counted. If the disks of all holders hang, a replica without vectors tries a read five times, for 10 s each.

**Test.** `report_one_unfinished_read_but_not_overlapping_ones` covers the detection. `tests/routing/test_hung_disk.py` covers the rest, with a preloaded library under which no read of a vector file ends.
