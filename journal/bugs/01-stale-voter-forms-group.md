# Bug 1: a stale voter led after a restart of all

**Found by** an independent check (history).

**How it showed.** Of the voters A, B and C, C was down while B was replaced by D. After a restart of all, with A's disk
empty, C led A and the read replica at B's address, and 100 acknowledged writes were gone. With A replaced too, it took
no lost disk at all.

**Cause.** A formation needed an answer from every voter of the coordinator's last entry, and took the answer "I have no
log" as proof that no later log exists. That holds only while the membership is the current one. The simulation never
saw it: it emptied at most one disk, removed voters included, and restarted stale nodes within a few steps.

**Fix** (`formation_rules.rs`).

1. At least half of each voter set must be *witnesses*. Leaving a membership needs a majority of it to store a later
   entry, and that majority includes a witness, which reports it.
2. Any probed node that knows of a later commit vetoes. The addresses of the flags are probed even by a lone primary.
3. A new cluster needs all its nodes to be voters with equal flags, and none to remember a cluster.
4. `VOTER ADD` is refused while most voters are Raft learners, which would not store the change.

A witness holds an entry of the cluster. That alone would block two ordinary cases: a first formation that is
interrupted after the coordinator's first entry, and a voter that has emptied its log for a snapshot. So a node also
becomes a witness when a coordinator that passed the rules, or a leader, gives it its latest commit. It stops being one
as soon as it acknowledges entries again, so that a later loss of its log is not hidden.

**What remains.** If C is stale, B was removed and emptied, A returns with an *old* disk and D is unreachable, the three
see exactly what a plain restart with one empty disk shows, and must form. See [bug 10](10-second-cluster.md).

**Cost.** If most voters have lost their logs, the rest used to resume by themselves, possibly without acknowledged
writes. They now need `FAILOVER FORCE`. A change of the voters costs each node one more fsync. A lone primary whose flags
name unreachable nodes starts up to 0.6 s later.

**Tests.** With long outages, replaced voters and any number of emptied read replicas, 4 of 600 simulation seeds lost
committed entries before the fix. `simulation/formation_scenarios.rs` scripts rules 1 to 3, each with a planted defect.
