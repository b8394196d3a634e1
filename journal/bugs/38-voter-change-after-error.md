# Bug 38: a change of the voters took effect after `ERR`

**Found by** an independent check (consensus). Another, of the history part, found the stale invitation.

**How it showed.** With both followers paused, `VOTER ADD` and `VOTER REMOVE` replied `ERR`, and took effect once they
resumed. A `VOTER ADD` that a failover had ended took effect when the old primary led again.

**Cause.** Consensus reported an interrupted change, and the node turned that into `ERR`. Invitations belonged to the
session, not to the leadership.

**Fix.** An interrupted command replies `TIMEOUT`, which means an unknown outcome. Invitations end with the leadership.
`VOTER REMOVE` counts only reports that arrive after the command: the simulation removed a healthy voter just after
another had crashed, whose last report still looked recent. For a like reason, a formation now cancels an interrupted
removal instead of completing it: the simulation completed one that left a damaged voter and a stale one.

**Cost.** `VOTER REMOVE` takes one heartbeat, up to 50 ms, longer.

**Tests.** `refuse_to_remove_a_voter_just_after_another_has_failed` and `forget_an_invited_voter_when_the_primary_changes` in
`simulation/majority_scenarios.rs`; `tests/failover/test_voter_changes.py`.
