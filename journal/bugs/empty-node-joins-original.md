# An empty node joined another cluster than its flags named

**Found** from a lead that [the fix for backups](original-fences-restored-voter.md) had left, and by an independent check
of recovery and the operator's tools.

**How it showed.** An empty node started at the address of a dead voter, with flags that named a restored or a new cluster. The original's primary announced
itself first, and the node answered with the original's data. A forced primary did that at the address of each lost voter, without a time limit. The other
empty voters of a new cluster then followed it too, and Sentinel sent their clients there.

**Cause.** An empty node obeyed any primary, because a voter that has lost its disk must rejoin even if its flags are out of date.

**Fix** (`empty_node.rs`). It probes the nodes in its flags that are no voters of that primary. It refuses if one of them belongs to
another cluster or is a voter on a backup, and lists this node as a voter, or is a seed while the flags name no other voter of that primary.
It also refuses unless something relates it to the primary: the flags name another of its voters, the primary
counts it as a voter, one of those nodes belongs to its cluster, or two of its `--voters` are superseded ones.

**What failed.** The first version knew another cluster only by its commits. Its test failed once in 20 runs: between the first entry and the first commit
of the restored group, the backup was neither a backup nor a member.

**What remains.** A node that the primary still counts as a voter obeys while none of those nodes answers with data. It then has the disk, the flags and the messages
of an emptied voter whose fellow founders were all replaced, which must rejoin. The same holds for a new cluster at two or more addresses of lost voters. No write is lost.

**Cost.** Up to 0.6 s before an emptied voter with outdated flags rejoins. An emptied, superseded voter whose flags lead to no node of the forced cluster no longer becomes its replica.

**Tests.** The two `test_keep_an_empty_*` in `tests/failover/test_new_group.py` and the one in `test_forced_histories.py`; the unit test in `empty_node.rs`;
`keep_an_empty_voter_of_a_backup_out_of_the_original_cluster` in the simulation. The case without `is_backup_first` is the expected failure for the rest.

## Flags that name voters of two clusters

**Found by** an independent check of consensus and membership.

**How it showed.** An emptied voter whose flags named a removed address followed the unrelated primary that now ran there, or never finished its sync (6 of 6 runs).
With current flags it did so for 3 s after the removal of a primary. And two empty voters of a restored cluster, both at addresses that the original listed,
joined the original although the backup ran first (3 of 3).

**Cause.** The check probed nobody if the flags named any other voter of the primary. Also, the topology client of an empty voter attached to the first primary
that answered, whichever one consensus had chosen.

**Fix.** The check always probes the addresses that are no voters of the primary. The topology client of a recovering voter without a cluster id accepts only
the last leader that consensus has named, unless the log has failed.

**What failed.** The first version of the client's rule asked for a node without a history. An empty voter has one, with an empty lineage. The test caught that.

**What remains.** No fix was tried for these two, which are known issues. While no node of its own cluster answers, an emptied voter has the disk and the flags of a
removed voter of the other primary, and becomes its replica; an empty read replica [is in the same position](node-without-data-follows-other-cluster.md). A backup at one of two addresses that the
original lists passes for a voter of the original that was restored from a backup.

**Cost.** The wait of up to 0.6 s now applies whenever the flags of an empty node name a silent address that is no voter. An empty voter names no primary until consensus has found one.

**Tests.** `test_keep_an_emptied_voter_from_another_primary_at_a_removed_address` in `tests/failover/test_stale_flags.py`, and
`test_keep_two_empty_voters_of_a_backup_out_of_the_original_cluster` in `test_new_group.py`. The second case of each is the expected failure.

## A formation of the original

**Found by** an independent check of consensus and membership.

**How it showed.** The original had no primary, and waited for the address of a lost voter. A voter of a restored cluster started there, and became a voter of the
original. If it held the backup, all three restored nodes joined the original, and replayed the `FLUSHALL` that the restore was to undo.

**Cause.** The checks for an empty node and for a backup applied only to a primary. The coordinator of a formation stored its commit on the node, which disabled both.

**Fix.** `Prepare` carries the coordinator's state unless the cluster is new, and the node applies the same checks to it. A refusal only prevents a formation.

**Cost.** The wait of up to 0.6 s applies to a formation too. The original repeats its attempt, with an fsync on each voter, until the restored cluster has formed.

**Test.** `test_keep_a_restored_voter_out_of_a_formation_of_the_original` in `tests/failover/test_reused_addresses.py`.
