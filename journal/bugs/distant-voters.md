# Voters with a round trip of over 400 ms elected no primary

**Found** while fixing [bug 62](62-sync-timeouts-ignore-progress.md).

**How it showed.** With 600 ms between the voters, no write was accepted.

**Cause.** openraft abandons a vote after the least election timeout, 400 ms, and a leader's lease ends 600 ms after it has sent
the last answered heartbeat. Probes and the confirmation of a commit index had fixed timeouts too.

**Options.**

- Longer fixed timeouts would slow down every failover.
- openraft's timeouts are fixed for a session. Choosing them at its start does not help a lone primary that adds a distant voter,
  or a link that becomes slower, and a new session needs all voters.
- Chosen: openraft reads the time from our runtime, so that clock runs slower (`raft_clock.rs`). Its scale is the round trip
  to a majority, in units of 250 ms and rounded up. Our own timeouts take the same factor. No safety rule uses a clock.

The first version scaled by the most distant voter. An independent check showed that one congested voter of five then
stretched a failover from 1.5 s to 9.6 s. The clock now follows the closest voters that make a majority after the loss of one.
Only the timeouts of single calls follow the most distant.

Each voter pings the others once a second on connections of their own (`round_trips.rs`). The control connection would count an
fsync as distance, and its own timeout would close it before the first measurement. The least of three pings ignores a pause.

The primary also keeps a confirmation of its commit index that outlasts one poll, where it used to start another.

**Cost.** One more connection between two voters. Above 250 ms a failover takes as many times longer as the scale. After a link
has become slower, writes stop for the few seconds that the measurement takes.

**What remains.** A new connection gets 6 s for its four or five round trips, so the limit is 1.2 s.

**Tests.** `simulation/distance_scenarios.rs`, and `tests/failover/test_distant_voters.py`.
