# A node served an abandoned history with `lag_ms:0`

**Found by** an independent check of consensus.

**How it showed.** An old voter had more log entries than the forced node, but none with a position.
After the force it served its old state as current, until the new log was as long.

**Cause.** Its history was a prefix of the primary's by position, so its log index was compared with the
primary's commit index. They were indexes of two logs.

**Fix.** The primary's confirmed index covers the record that began its leadership. A store that has
reached that index without that leadership has applied another log (`Lifecycle::has_abandoned_log`). It
is not caught up, takes no lag sample, and fetches a snapshot. The rule does not ask for a force, so it
also covers a lone primary with an old disk. A snapshot from before a force is refused, for the same
reason.

One existing test had a primary whose confirmed index lay before its own leadership, which no primary
reports. It now has an index after it, and the same assertions.

**Cost.** Such a node syncs although it lacks no write.

**Tests.** `test_replace_a_longer_log_that_is_at_the_same_position` in
`tests/failover/test_forced_histories.py`, and
`replace_a_log_whose_entries_without_positions_a_forced_primary_lacks` in `crates/lifecycle`.
