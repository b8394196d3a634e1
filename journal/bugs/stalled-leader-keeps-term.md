# A stalled leader never began a new term

**Found by** the simulation, seed 106, after a new task had changed its schedules.

**How it showed.** With one of three voters down, the other two accepted no write, although the leader's log could continue the follower's.

**Cause.** Raft had decided that the follower needs a snapshot, and keeps that decision for the term. The follower had the purged entries all the same.
`replace_stalled_leader` asked for an election, which openraft ignores on a leader.

**Fix.** The leader transfers its leadership to itself, and campaigns when that transfer times out. Passing it a transfer request directly failed:
openraft ignores that on a leader too.

**Cost.** A leader that stays stalled causes an election every few seconds. It can commit nothing meanwhile anyway.

**Test.** `resume_when_the_leader_has_purged_entries_whose_acknowledgement_was_lost` in the simulation's `log_scenarios.rs`.
