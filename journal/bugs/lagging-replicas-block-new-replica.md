# A new replica got no stream while the old ones lagged

Found by an independent tester (a model) of the sync.

**How it showed.** Two replicas of a lone primary lagged by 8 s. A new one had its snapshot within a second, and served after 40 s.

**Cause.** It got the free slot of a lagging replica, whose log ended before the snapshot. The tree asked only whether a relay had purged the next entry.

**Fix.** A relay is no candidate if its log ends before the child's and lags by over 1 s more. Both conditions are needed: after a failover all nodes lag alike, at slightly different indexes. The new replica served after 1.8 s.

**Cost.** A voter can have one stream more than its slots, for the first new replica. Later ones stream from that.

**Test.** `feed_new_replicas_from_current_nodes_while_the_old_ones_lag` in `crates/cluster/src/topology/tree_tests.rs`.
