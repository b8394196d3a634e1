# Bug 61: a connected, healthy majority stopped writing

**Found by** three independent checks (history, consensus and leads).

**How it showed.** A session that ends can be replaced only by a quorum of the others, or by a formation of all. Three
things ended a needed one: a `Resync` from a deposed primary; a `Resync` from a new primary whose log began at a snapshot;
and the `Prepare` of a restarted voter, just as two paused followers resumed.

**Cause.** `Resync` was a command without a term or a quorum. The grace period for an election also ran while the voters
could not reach one another. The simulation checked availability only after all faults had ended, when a formation hides this.

**Fix.**

- `Resync` is a hint. The follower keeps its session and asks the current leader, which answers `Follow` only after it has
  committed an entry in its own term without that follower. A term in the message would not have been enough: the message
  can wait in a paused follower's socket while the rest of the quorum dies.
- A leader whose quorum needs such a follower is *stalled*. It hands over to the voter with the longest log. It also stops
  counting as a leader, although its heartbeats are answered, so that a formation and `FAILOVER FORCE` remain possible.
- The grace period starts again whenever a voter is unreachable or this one was paused. A voter refuses `Prepare` if its
  term has risen since it was probed.

The first version still lost the follower: the successor committed the stalled leader's barrier, with that follower's help.

**What remains.** If no running voter has the entries that a needed follower lacks, writes wait for another voter, as
`docs/guarantees.md` says.

**Tests.** The random faults now connect an intact majority, crash the rest and expect writes. That found the third trigger
in about 1 of 1,000 seeds. `simulation/majority_scenarios.rs` scripts all three.
