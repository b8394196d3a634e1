# A timed-out routed write overwrote its client's later one

**Found by** an independent tester (a model): the router.

**How it showed.** With a router 50 ms from the primary, clients that timed out, closed and wrote again on the primary lost the acknowledged second write. That also happened on keys that nobody else wrote.

**Cause.** The primary accepted the second confirmation of a write despite a conflict, so that hot keys would not starve. One conflict gave that exemption to all writes behind it in the round.

**Fix.** The primary [reserves the keys](../key-reservations.md) of the writes that it holds.

**Cost.** A write waits for the confirmation of an earlier routed write of its key; the entry above has the figures.

**Tests.** `test_keep_the_later_write_of_a_timed_out_client_on_a_key_that_others_write` in `tests/routing/test_router_faults.py`, and `crates/forwarding/src/writes/cluster_simulation`.
