# Replicas that reached no follower streamed from one another

**Found** by following the lead of an independent check: replicas that reached only the primary lagged by 24 s.

**How it showed.** Three voters and six replicas, with proxies that dropped the replicas' traffic to the followers. After 9 s one replica
streamed from the primary. At 31 s it moved to another replica, the streams formed a cycle, and all lagged until the run ended 14 s later. If the replicas could
not reach one another either, they lagged by 13 s, or first served after 22 s.

**Cause.** The tree judged a path by its assignments. A replica that had failed at both followers went below one that was still dialing a
follower, and when its failures expired it gave up the only working stream for such a path. Also, a review moved a lagging replica each
second or two, which cancelled its dial before the timeout of 3 s could report a failure.

**Fix.** A replica that gives up a stream, or has failed at a voter, gets only a node whose whole path streams. A replica without a stream is
reviewed after 3.5 s at the earliest. The same runs lag by at most 3 s and 7 s, and serve after 19 s, of which 6 s go to the search for a donor.

**Rejected.** With that rule for every failure, a fault that ends all streams at once would put all replicas on the voters, as in
[bug 57](57-stream-tree-collapse.md).

**Cost.** A replica whose assigned relay is behind it, and so refuses it, moves up to 2.5 s later.

**Tests.** `keep_replicas_current_that_reach_no_follower` and `keep_the_fan_out_if_all_streams_fail_at_once` in `cluster/src/topology/tree_tests.rs`.
