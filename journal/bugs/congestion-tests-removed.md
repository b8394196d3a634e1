# The sync's congestion control had lost its tests

**Found by** a review of commit 0360c36a, which replaced the pacer with a [receive window](../swarm-of-any-size.md) and removed nine tests. None as strict existed.

`transfer/src/receive_window/link_simulation.rs` now runs the window of eight connections against the same links.

| Former test | Now |
|---|---|
| The link is full and its queue short | The same utilization, also with a round trip of 50 ms. **The queue's limit is weaker:** 1 ms plus a round trip plus 256 KiB, where it was 0.7 ms or 168 KB. The window is designed so. |
| Delays that no rate removes; scheduling noise; jitter on a slow link; a changing rate | The same inputs and limits |
| A queue of 50 ms of other traffic | **Fails, and is marked so.** The sync keeps about 5 MB/s of 250, where the limit is 60%. |
| Two tests of the controller's steps, and one of the probes | That code is gone |

The model has no token bucket, which the former one had in some cases. It only adds capacity.

**The open case.** One connection cannot tell a foreign queue from a slow link that it shares: both give the same rate and round trip. If it probed with a larger window, it would gain on a full link
too, at the others' cost, and all would lengthen the queue in turn. A fix needs one probe for all connections of a sender, as the pacer had. It was not attempted, and the case was seen only in this model.
