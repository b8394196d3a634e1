# Node lists filled the link of a primary that did not accept writes

**Found** in a run of three voters and 100 replicas on links of 50 Mbit/s, on an overloaded machine.

**How it showed.** After a follower was killed, the primary lost its leadership, and the lags grew for over a minute. Polls timed out on
every replica, and so did those of the remaining follower.

**Cause**, from reading the code; the traffic was not measured. A node asks for the list of nodes in every poll until the primary accepts
writes, because Sentinel clients wait for that. With 100 nodes that is 2,000 lists a second, some 30 MB/s, on the link that the primary needs
for the commit after which it accepts writes.

**Fix.** The primary spaces its lists (`cluster/src/topology/list_schedule.rs`): about 1.5 MB/s, but one for each node in each second.

**Cost.** With 100 nodes, a replica learns up to 1 s later that a new primary accepts writes. Up to 16 nodes, nothing waits.

**Test.** That in `list_schedule.rs`.
