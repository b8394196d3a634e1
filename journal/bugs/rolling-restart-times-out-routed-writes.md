# A rolling restart gave routed writes an unknown outcome

**Found by** two independent testers (models): histories under faults, and the router.

**How it showed.** A write that reached the primary as it exited on `SIGTERM` got `TIMEOUT`. So did writes during a `VOTER REMOVE` of the primary and a silent voter.

**Cause.** The process exited while a confirmation was on its way. `VOTER REMOVE` kept writes paused for seconds after its handover, and the router gave up on the link after 0.5 s.

**Fix.** A stopping node refuses further routed writes, closes a link only when it holds none, and waits for its routers to close. The pause of a handover ends once another node is the primary.

**Cost.** An exit takes one round trip longer, and 1 to 3 s if a router is silent.

**The long gaps** of 8.7 and 36 s in [upgrades on starved cores](../rolling-upgrades.md#a-planned-stop-under-load) were gaps in acknowledgements, which overload alone produces. `bench upgrade` with 15,000 writes/s on one shared core had one of 263 s. A second client polled the voters meanwhile: their position rose by about 150 a second, and stood still for at most about 1 s, handovers included. The load generator does not slow down, and closes a connection whose oldest request is 10 s old. Once the queue of the router and the primary is longer than that, every write times out before its turn, and is then applied, because a close looks like a half-close. The original runs were not recorded, so this reproduces their symptom and does not prove their cause.

On three shared cores the longest gap at the router was 1.7 s, with writes that still timed out. Over all clients, the three handovers had gaps of 558 to 598 ms, and 16 gaps without one were 260 to 521 ms. A single batch took up to 0.97 s there. So a gap over 500 ms is the time of a starved primary's batch, plus 0.1 to 0.2 s without a primary.

100 restarts under load failed no request, with longest gaps of 0.34 s, and of 0.86 s at a round trip of 20 ms, on a machine with a load average above 140.

**Tests.** `crates/forwarding/src/writes/server_tests.rs`, `crates/forwarding/src/writes/cluster_simulation`, and `test_fail_no_write_when_the_primary_and_a_silent_voter_are_removed` in `tests/routing/test_router_faults.py`. `test_fail_no_request_during_rolling_restarts` there bounds the longest gap.
