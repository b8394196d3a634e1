# Voters on old disks formed a group beside a node with later writes

**Found by** an independent tester (a model), on consensus.

**How it showed.**

1. One voter and two removed ones returned on old disks. A current voter answered all three, and they acknowledged writes that the cluster then lacked.
2. A read replica with later writes polled two old voters, or an emptied lone primary without a name, and stopped none of them.

**Cause.** Only the coordinator looked for evidence, and only at its voters and flags. It dropped what its seeds had said if all its voters answered. A replica's claim counted only against a lone primary of its own cluster.

**Fix.**

- Before a formation each participant surveys all nodes that it knows or that have polled it, and refuses if one has a later commit than the coordinator's log (`veto.rs`). It also waits for the silent addresses in its own `--voters`.
- Any node with later writes claims the leader that it polls. The leader fences itself and passes the claim to its followers (`fencing.rs`).

Rank alone is no evidence, because a group on old disks has the higher term, and so has a copy of a directory. A node counts only if its voters can have replaced the group's: each of those is among its voters or former voters.

**What failed.** An independent tester (a model) found two faults in the first version of the claim across clusters. The replica of an accidental empty cluster fenced the real primary; now only the process that has created a cluster yields.
And a primary of 0.4.0 took that claim for one of its own cluster; it now gets no voters to compare.
The random simulation found two more in the claim of a node that knows of a force: a pending force sent it and was then undone, and a fenced voter that followed the forced history stayed fenced.

**Cost.** A formation, which includes each start of a lone primary, begins no earlier than 250 ms after the start, and takes up to 1 s longer if a known node is silent.
An emptied lone primary without a name waits while its former replica runs. Voters that are all rolled back on purpose wait for `FAILOVER FORCE` while a replica has later writes. Participants of release 0.4.0 check nothing.

**Tests.** `tests/failover/test_old_voters.py`; `simulation/evidence_scenarios.rs`, with the planted defect `SkipParticipantCheck`. The simulation's polls now send claims, so the random runs show that none fences a correct group.
