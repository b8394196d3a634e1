# `FAILOVER FORCE` deleted acknowledged writes

**Found by** an earlier review.

**How it showed.** Old voters that could not reach the forced node went on acknowledging writes, and
deleted them when they met it. Of two forced histories, the one with the faster clock won.

**Cause.** A node of the losing history replaced its files with a snapshot.

**Fix, in part.** It first keeps its checkpoint and log as `abandoned/POSITION-ID`, which starts like a
backup. Hard links make that independent of the data size and of free space. A copy through `BACKUP`'s
code was rejected: it needs a loaded store, and can fail on a disk that is half full.

A record after the stored commit index counts too, because a write is acknowledged before every node
has stored its commit. Across a force, the stream no longer truncates such a record.

**What no fix can give:** these writes in the surviving history.

1. The command exists to proceed without a majority, so it must succeed while no old voter is
   reachable. Take two runs in which the old majority is cut off, one with the command and one without.
   The old voters receive the same messages in both. They must acknowledge writes in the second, so they
   do in the first. Both sides can then acknowledge conflicting writes to one key, and no single history
   has both.
2. Two nodes that are forced without a message between them have no causal order. Exchange the two
   commands in real time and step the clocks by as much: each node sees the same. So no rule picks the
   later one in both runs. A force that reaches a node of the other history is already ordered after it.

The second argument was first taken to cover every wrong clock. It covers only one that steps during a reboot.
Any other is now [corrected](30-forced-positions.md#the-clusters-clock).

**Cost.** The abandoned copy takes disk space until the operator deletes it. A node with an uncommitted
record that the forced history lacks now syncs, where it used to resume.

**Tests.** `tests/failover/test_forced_histories.py`, with expected failures for old voters and for two forced nodes.
