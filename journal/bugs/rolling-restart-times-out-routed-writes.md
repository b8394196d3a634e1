# A rolling restart gave routed writes an unknown outcome

**Found by** two independent testers (models): histories under faults, and the router.

**How it showed.** A write that reached the primary as it exited on `SIGTERM` got `TIMEOUT`. So did writes during a `VOTER REMOVE` of the primary and a silent voter.

**Cause.** The process exited while a confirmation was on its way. `VOTER REMOVE` kept writes paused for seconds after its handover, and the router gave up on the link after 0.5 s.

**Fix.** A stopping node refuses further routed writes, closes a link only when it holds none, and waits for its routers to close. The pause of a handover ends once another node is the primary.

**Cost.** An exit takes one round trip longer, and 1 to 3 s if a router is silent.

**Tests.** `crates/forwarding/src/writes/server_tests.rs`, `crates/forwarding/src/writes/cluster_simulation`, and `test_fail_no_write_when_the_primary_and_a_silent_voter_are_removed` in `tests/routing/test_router_faults.py`. `test_fail_no_request_during_rolling_restarts` there bounds the longest gap.
