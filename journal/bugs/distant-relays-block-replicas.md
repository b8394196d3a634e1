# Distant relays kept a replica from serving

**Found by** an independent check that tested long round trips.

**How it showed.** Under steady writes, a replica next to the primary streamed from one at a round trip of 0.8 s. It stayed `catching_up` with a lag of 750 ms.

**Cause.** A node serves once its lag is within 500 ms plus [its own round trip](62-sync-timeouts-ignore-progress.md) to the primary, but this stream crossed
the long link twice. The tree moves a node only above 1 s.

**Fix.** The primary sends each replica the sum of the round trips of the relays above it, which bounds their detour, and the replica allows for that too.

**Cost.** Below distant relays a replica can start to serve with that much more lag. The tree still ignores distance.

**Test.** `test_serve_next_to_the_primary_below_a_distant_relay` in `tests/test_distant_replica.py`.
