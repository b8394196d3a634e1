# Two forces forked although both reached a third node

**Found by** an independent tester (a model), in [the fix for simultaneous forces](simultaneous-forces.md).

**How it showed.** Two read replicas were cut off from each other, and both reached a third. Both accepted `FAILOVER FORCE` and acknowledged writes. Likewise a replica was forced while the third followed a running, idle primary.

**Cause.** The third node was asked only about itself.

**Fix** (`survey.rs`). An inspection names the node's voters and the nodes that have surveyed it for a force. The forced node has it inspect those that it cannot reach itself. A force that is found this way contends as if it had answered directly. A primary, or a later log, refuses the force unless it has `DISCARD`.

**What failed.** The first version dropped a failed inspection. An independent tester (a model) forced a replica while the primary was paused, or 0.8 s from the third node. The third node now tells an absent node from a silent one, as the forced node does.

**Rejected.** A vote that the third node grants to one force: it needs an expiry, or a release that can be lost. Asking through every node for every lost address: hundreds of replicas times hundreds of former ones.

**Cost.** A force takes 2 s longer if a lost voter's host does not answer and another node survives. Two fields were added, which 0.4.0 neither sends nor is sent; a third node of that release asks nobody.

**What remains.** The third node must be able to dial the other.

**Tests.** `accept_one_of_two_forces_that_reach_only_a_common_node` and `force_no_replica_while_another_reaches_the_primary`, with the planted defect `AskOnlyDirectly`.
