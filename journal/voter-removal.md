# Complete removals, and former voters that are never forgotten

**Problem.** `VOTER REMOVE` needed only a quorum, so a remaining voter could miss it and later take an empty node at the removed address for a voter with a lost disk.
And no primary contacted a removed address again, nor a superseded one once it had answered. A first primary that returned there on an old disk led beside the real one on a healthy network.

**Removal.** The command is refused unless every remaining voter is caught up. It succeeds once all have fsynced the change. Two lost voters of five
would then block each other's removal, so it takes several addresses and removes them in one joint change.

**Former voters.** The entry header lists the latest 64. Each primary probes them four times a second, for good, and announces itself only to one that acts as a voter: an announcement costs a committed entry.

The first version let any leader demote a leader at a former address. That is symmetric: an old disk can be from a time at which a current voter was a former one, and would then have demoted it. Terms do not break the tie, because each restart of an old disk raises its term.
The header therefore counts the changes of the list, and the lower count yields.

A removed voter that has led on an old disk stops answering, keeps its data in `abandoned/`, and follows as a read replica. Waiting for an operator, as a current voter does, was rejected: the fault model lets a read replica return on any disk.

## What the simulation found

- The leader replied before its own fsync of the removal.
- A voter that had just crashed passed the check with a reply that was still in flight. The command now commits an entry first, and each remaining voter must hold it.
- After a restart of all voters, the higher term of a removed node's old disk kept them from forming a group. A node with a lower count is no longer evidence of a later commit.
- A demoted node followed the other leader of its old group and then stayed diverged. The replacement now applies to every node whose log has only removed voters.
- A removed voter whose log ended in an uncommitted removal had the higher count, and was never demoted: 2 of 20,000 seeds. Only its committed count protects it now.
- A demoted node took its snapshot from the other one, whose log indexes were those of the old group. A fenced node no longer donates.

## Planted defects

| Defect | Failure in `simulation/history_scenarios.rs` |
|---|---|
| `RemoveWithoutAllVoters`: an unreachable voter seems caught up | A remaining voter has missed a removal that succeeded |
| `ForgetFormerVoters`: no announcement reaches a removed voter | A removed node is still a voter 20 s after the network has healed |

**Tests.** `tests/failover/test_former_voters.py` and `test_voter_changes.py`.
