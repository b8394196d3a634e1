# Ancestry in place of clocks, and a force that compares logs

**Problem.** Four directed tests lost acknowledged writes around `FAILOVER FORCE`, after a dozen fixes of single cases.

| Fault | Cause |
|---|---|
| Of two forced nodes, the one with the later clock won, and the other's writes left the cluster without anybody's decision | A history's id was a time, and the greater one superseded the smaller |
| A replica that was killed during its force deposed a healthy cluster at its next start: 0 of 100 keys remained | The force took effect with its first log entry, about nine fsyncs before the reply |
| The greatest `log_rank` selected a follower of an old disk: 0 of 100 keys | No scalar orders two branches |
| A replica without a checkpoint dropped the abandoned writes in its log | Only a directory that could be restored was kept |

## Ancestry

Each entry header holds the ids of the history's ancestors (`consensus/src/ancestry.rs`). An id is the number of forces followed by 48 random bits,
so it exceeds those of its ancestors, and `log_rank` keeps its meaning along one line of descent. The times of earlier releases are all below 2^48 and keep their order.

| Where to keep it | Verdict |
|---|---|
| The lineage in the catalog | Consensus decides before a store is loaded, and the catalog's format would change |
| The state file, copied from the leader | This was the design for superseded voters. It needed a task on each read replica and a rule for when to forget, and both had bugs. |
| The entry header | **Chosen.** It reaches every node with the log. It costs 5 bytes an entry in a cluster that was never forced or shrunk, and about 23 more for each force and 16 for each former voter. |

Two primaries that meet as siblings record that in their next headers, and refuse client writes from then on.

- They keep leading. Ending both sessions was simpler, but no replica could have started, and the other voters would have elected a primary that knew nothing of the fork.
- The fork is durable. If it ended with the contact, a flapping link would let both sides collect more writes.
- Only a sibling that *leads* stops a primary. A read replica of a sibling history keeps its data and does not follow; letting it stop the cluster would turn any forgotten
  directory into an outage. A node that cannot be forced follows, because it cannot be the survivor.

## The comparison

[An earlier fix](bugs/force-rule-selects-shorter-log.md) rejected a comparison by the command, for three reasons that are now answered.

- *It would miss read replicas.* Each node stores up to 512 addresses from the primary's lists and from polls, and the survey follows the addresses in each answer. In the
  test of the old disk, the lagging replica finds the current one only through the fenced primary.
- *A damaged copy would block the intact one.* Only a node that can be forced counts, and a failed verification ends that.
- *A longer log need not hold more.* Expiry, repair and each new leadership take positions too. Records of format 4 have a bit for client writes, and the other node looks for it after the
  fork of the two lineages. A record that is purged or of an earlier format counts as a client write.

Uncommitted entries count, because a follower learns of a commit after the client. They do not if the forced node has a later term of the same group: otherwise a deposed primary and its successor would each refuse.
The survey also yields the highest position, so the forced primary's second round of probes is gone, and with it 250 ms.

## An interrupted force

| Commit point | Verdict |
|---|---|
| A flag in the state file before the election | Leaves about six of the nine fsyncs in which a kill completes the force |
| A suspended state that waits for a repeated command | The log stays in a history that nobody knows, so a voter would count as a lost disk |
| The first record of the new history, with an undo before it | **Chosen.** One fsync remains between the commit point and the reply, as for any write. The undo never removes a record. |

The state file holds a copy of the state from before the force. Until the record, the node answers no probe, streams no entry, donates no snapshot and publishes no checkpoint, so a start can truncate the log and lower its commit index.

## Positions

Two siblings that never exchange a message cannot agree on an order of integers, and the cluster clock is wrong after a step during a reboot. The harm was that `WITHPOSITION MIN` on the
sibling with the higher positions answered without the write.

- *A history id in `WITHPOSITION`* is exact, but helps only clients that are rewritten for it.
- *A residue class for each history* spends 10 of the 53 bits and still collides once in 1,024.
- **Chosen:** the header records the range that the force has skipped, beyond the 2^20 positions that a lost primary may have used, and `MIN` refuses a position in it. A position above this history's waits as before. Only one
  within the range that this history has really used goes unnoticed. With a slow clock, the gap now has 32 random bits; before, two such siblings started at the same position.

An independent check found that a read which was already waiting passed the check, because the ranges were copied from the log every 50 ms. A read now reloads them whenever the applied position has moved by 2^20.

## Planted defects

The random `Forks` profile found one bug: a restarted primary took the commit of a sibling with a higher id for a later one and never formed its group, so the sibling went on alone.

Each defect is planted at a seam of the simulation, and `simulation/history_scenarios.rs` checks that it is caught.

| Defect | Failure |
|---|---|
| `SupersedeSiblings`: a force takes each earlier one for its ancestor | An acknowledged entry is lost although no force descends from its history |
| `CompletePendingForce`: a start does not see the marker | Another process continues the interrupted force |
| `ForceWithoutComparison`: every node denies having other writes | An acknowledged entry is lost |

**Tests.** `tests/failover/test_interrupted_force.py`, `test_force_comparison.py`, `test_forced_order.py` and `test_log_rank.py`; the `Forks` profile of the random simulation.
