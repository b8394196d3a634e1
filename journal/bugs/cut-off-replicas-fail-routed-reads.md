# Replicas without a holder failed routed reads beside a healthy primary

**Found by** two independent testers (models): histories under faults, and the router.

**How it showed.** `remote` replicas that were cut off from the voters, but not from the router, failed its searches with `LOADINGDATA`.

**Cause.** The router used a node that was not ready if it had the highest position, and two replicas that reach each other stay ready. `LOADING` inside a transaction counted as an answer. One refusal took most of the 3 s of a read.

**Fix.** Beside a primary the router uses only ready nodes, and none that has lacked a primary and lags by 5 s. `LOADING` anywhere in a reply is a refusal. The read then goes only to nodes with all vectors, with a new timeout, and the replica is the last choice for 10 s.

The first version failed in 5 of about 50 runs on a starved machine. The read had been hedged to both replicas, and waited for the second refusal too. The first one now cancels those attempts.

**Cost.** The first reads on such a replica still take 2 to 3 s.

**Tests.** `test_fail_no_read_when_replicas_without_vectors_lose_their_holder` in `tests/routing/test_router_faults.py`, and `crates/forwarding/src/nodes/view_tests.rs`.
