# Distant replicas kept changing their upstream nodes

Found by following an independent check's lead: replicas at a round trip of 2 s had once stalled a cluster.

**How it showed.** Three voters, two close replicas and five at 2 s took 30 writes a second. Writes never paused for over 0.13 s, or 1.5 s at a failover, so
the lead itself did not repeat. But without any fault, distant replicas left working upstream nodes, and their lag rose from 3 s to 7 s at each move.

**Cause.** A node has one sample of the primary's commit index for each round trip. If the stream is a moment behind the reply, the sample before it
counts, and the lag is two round trips. The tree allowed for one.

**Fix.** It allows for two. In one run each, the tree settled within 36 s of a failover; before the fix, it moved again after 30 s, and after it not in 110 s.

**Cost.** A distant node that really lags moves one round trip later.

**Test.** `find_no_excess_in_the_lag_of_a_distant_node_that_lacks_only_the_last_sample` in `lifecycle/src/lag.rs`.
