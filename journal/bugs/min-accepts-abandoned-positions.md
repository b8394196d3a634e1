# `WITHPOSITION MIN` accepted abandoned positions

**Found by** independent testers (models), on histories and on consensus.

**How it showed.** The command answered without the write at its position in three cases.

| Case | Cause | Fix |
|---|---|---|
| A deposed primary was forced with uncommitted writes, whose positions its successor had used too | The skipped range began after the log's end | It begins after the commit index, unless no other leader can have replaced the tail: with at most two voters, or on a running follower of three |
| The earlier of two siblings wrote past the start of the later | Only the clock separated them | A primary that meets a sibling records the sibling's positions in its header. A force records those of each reached node with other writes, which covers old disks too. |
| Nine forces | The header dropped the oldest of eight ranges | It holds 64, and merges the oldest two |

**What failed.** The first version merged all ranges, and took them for unused. A sibling that had recorded the other's positions first then hid its own. An independent tester (a model) found that; only the latest force's range counts as unused now.
Seed 7894 of the random simulation showed that a force with a slow clock could start below a sibling that was still loading, which then never followed. The start now also exceeds the ranges in the headers of the reached nodes.

**Cost.** A position that two writes can have had gets the error although one of them is kept. That includes the last writes of a restarted follower whose commit index lagged. A header grows by up to 18 bytes for each of 64 forces.

**What remains.** Until two siblings meet, each has the messages of a single force, and cannot know the other's positions.

**Tests.** `tests/failover/test_abandoned_positions.py`; the unit tests of `ancestry.rs`.
