# Two nodes that were forced in turn, each while the other hung, forked

**Found by** an independent tester (a model), on consensus. The same fault among read replicas was found while fixing it.

**How it showed.** One of two voters was paused, and the other was forced and acknowledged writes. Then that one was paused, and the first resumed and was forced. Neither force needed `DISCARD`, and the second replied that every acknowledged write was present.

**Cause.** A force [took two kinds of silent node for lost ones](force-overlooks-running-nodes.md): the other of two voters, and any read replica. Both were argued to have no writes of their own, which is false once they have been forced.

**Fix.**

- A silent read replica counts as down only if it has surveyed no reached node for a force, and this process has run without a pause of 2 s since it last heard from a primary.
- One of two voters probes the other four times a second (`hung_nodes.rs`). It skips the comparison only if the other has been silent in every probe since it last answered from their group, and its own process has not paused for 2 s. A force there needs the other to run while this one is paused or out of reach, and each of these leaves a mark.

**Rejected.** No exemption at all. A hung primary is the ordinary failure of two voters, and would always need `DISCARD`. For read replicas this was built first, and failed two earlier checks that force one replica beside a paused one, as 0.4.0 allows. Looking only for the node's own pause: that misses a partition that heals after the other has hung. Taking a heartbeat as the proof of the group: those from before the pause wait in the socket.

**Cost.** A node that was restarted or paused after the loss of the primary needs `DISCARD` beside a hung read replica, or the end of that process. Two voters exchange four more messages a second.

**What remains.** Behind a proxy that accepts connections and forwards nothing, each of two voters sees exactly a hung other. So does a read replica that was cut off from another during that one's force, once the other hangs.

**Tests.** `test_refuse_a_force_beside_a_hung_voter_that_was_forced_before` and `test_refuse_a_force_beside_a_hung_replica_that_was_forced_before` in `tests/failover/test_force_comparison.py`; `simulation/force_scenarios.rs`.
