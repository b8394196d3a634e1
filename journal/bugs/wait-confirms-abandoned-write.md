# `WAIT` confirmed a write that `FAILOVER FORCE` had abandoned

**Found by** an independent check (history).

**How it showed.** A client waited for the only replica, which was down. The primary was paused, the replica was forced, and the primary
resumed. `WAIT` replied 1, although no other node ever had the write.

**Cause.** It counted the nodes at or above the write's position. A forced history starts above every position of the old one.

**Fix.** A node records the positions that it has lost before it accepts a forced primary, and `WAIT` replies 0 for them at once. It also counts nobody
while the node has no primary, because the positions of the others can then be those of a history that it has not seen yet.

**Cost.** Without a primary, `WAIT` waits or replies 0 even if other nodes have the write. [A later fix](wait-counts-forced-history.md) replaced that rule.

**Test.** `test_count_no_replica_for_a_write_that_a_force_has_abandoned` in `tests/failover/test_forced_histories.py`.
