# A router wrote to a primary whose history it had left

**Found by** an independent tester (a model): the router.

**How it showed.** After a force, a router that reached a replica of the forced history and the old primary, but not the new one, lost 92 of 92 acknowledged writes.

**Cause.** The relay left its link only when the routes named another primary.

**Fix.** It leaves once the view has another leadership, and acknowledges no write at a position that the view has abandoned. Nodes that have yet to follow a force also get no reads, and their lists of nodes no longer displace the others.

**Cost.** Writes get `NOREPLICAS` until the router reaches the successor.

**Tests.** `test_write_nothing_to_a_primary_whose_successor_is_unreachable` in `tests/routing/test_router_faults.py`, and `crates/forwarding/src/writes/cluster_simulation`.
