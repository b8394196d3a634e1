# Bug 10: the first voters of a grown cluster formed a second one

**Found by** two independent checks (history and consensus). The case of a lone first node was known.

**How it showed.** Two voters grew to five. The first two returned with empty disks, or with disks from before the growth,
formed a group of their own and acknowledged writes, for good.

**Cause.** On those disks and flags they are the only voters. A leader ignored the announcements of the real primary.

## What cannot be fixed

Let F be the founders, and let no message from another voter reach them. Compare two runs. In one, F never grew and is
starting for the first time, or restarting on its current disks. In the other, F grew, and its disks were emptied or reset to
that earlier state. Disks, flags and messages are equal in both, so F acts alike in both. The manual promises writes in the
first. So F acknowledges writes in the second. A bootstrap flag would separate the runs only for empty disks, only if it is
never left in a service's definition, and would break every documented start.

The same argument covers a stale voter C, a removed and emptied B, and A with an old disk, while the voter that replaced B is
unreachable: that equals a plain restart with one empty disk.

## What was fixed

- Two voters that are the whole membership wait until one has run for 3 s. That outlasts an election among the others and
  the winner's announcement. A voter without a leader also names itself in its probes, and its later commit vetoes.
- If a second group has formed, the others *claim* its members (`fencing.rs`). A claimed node whose log contradicts the
  claimant's stops leading, voting and answering reads, across restarts. It keeps its files, and ranks as empty in a formation.

Terms cannot decide between the groups, since the mistaken one's can be higher. The asymmetry that decides is that one side
names the other as a voter. A restored or moved cluster is never fenced: it is deliberate.

A lone primary does not wait: that would add 3 s to every start of the commonest setup, for a case that `--voters` prevents.
A fenced node does not discard its data and rejoin by itself, because it may hold acknowledged writes.

**Cost.** A cluster of two voters forms 3 s after the start of both. A new cluster at the address of a voter that was never
removed from a running cluster, with the same password, is fenced. It looks exactly like that voter with an empty disk and without
its flags. It loses nothing: `VOTER REMOVE` and `FAILOVER FORCE` make it a primary again (`tests/failover/test_last_copy.py`).

The argument above needs equal flags. With the current `--voters`, [an old disk now waits too](old-disk-ignores-voters-flag.md).
Letting read replicas claim was rejected: one that is left over from a former cluster would fence a new one at its seed address.
They [do claim](old-lone-primary.md) a lone primary of their own cluster.

**Tests.** `form_no_second_cluster_from_two_founders_that_the_others_can_reach` in `simulation/formation_scenarios.rs`;
`tests/failover/test_second_cluster.py`, whose last test is the expected failure.
