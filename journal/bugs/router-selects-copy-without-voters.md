# A new router selected one of two diverged copies whose voters did not serve

**Found by** an independent tester (a model). It remained after the [ranking of histories](router-selects-first-history.md).

**How it showed.** A router that started while the voters of either copy were down or loading selected one copy, so two routers could write to different ones.

**Cause.** Only serving voters counted for a tie. Counting every node would also match a healthy cluster beside an old disk.

**Fix.** The two cases differ in their voters: an old disk returns at the address of a voter, or learns the current ones when it is fenced, and a copy has other addresses. So a report lists the voters that its node knows,
and two diverged nodes of equal rank are tied in any state if those lists are disjoint. A force also ends a tie, as it would move a running router.

That alone failed 1 of 4 starts of the tester's script, because a node reports no history while it loads its checkpoint. A report now says so too, and a new router waits for such a voter if its voters are disjoint from those of a node with data.

**What remains.** A copy with no running node cannot be seen. Nodes of 0.4.0 send neither field, and count as before.

**Cost.** A report has two more optional fields. A router that starts while a former voter at one of its addresses loads, and knows none of the current voters, serves only after that load.

**Tests.** `test_use_neither_of_two_diverged_copies` in `tests/routing/test_diverged_copies.py`, `test_route_to_a_moved_cluster_beside_its_fenced_first_voter` in `tests/failover/test_router_beside_former_voter.py`,
and `use_neither_of_two_copies_in_any_state_of_their_nodes` in `crates/forwarding/src/nodes/view_tests.rs`.
