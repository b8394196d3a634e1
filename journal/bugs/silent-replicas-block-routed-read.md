# Eight silent replicas blocked a routed read for 30 s

**Found by** an independent tester (a model): the router.

**How it showed.** Eight replicas were paused together, and a search failed after 30 s beside three running voters.

**Cause.** A batch had at most eight attempts, so that a large request could not stall every link. Silent attempts never ended.

**Fix.** The limit applies only to batches of 1 MiB, and counts only nodes that still report.

**Cost.** None. The search took 0.28 s.

**Tests.** `test_move_a_read_past_nine_silent_replicas` in `tests/routing/test_router_faults.py`.
