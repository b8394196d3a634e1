# An empty node joined another cluster than its flags named

**Found by** a developer, from a lead that [the fix for backups](bug-original-fences-restored-voter.md) had left, and by an independent tester (a model)
of recovery and the operator's tools.

**How it showed.** An empty node started at the address of a dead voter, with flags that named a restored or a new cluster. The original's primary announced
itself first, and the node answered with the original's data. A forced primary did that at the address of each lost voter, without a time limit. The other
empty voters of a new cluster then followed it too, and Sentinel sent their clients there.

**Cause.** An empty node obeyed any primary, because a voter that has lost its disk must rejoin even if its flags are out of date.

**Fix** (`empty_node.rs`). It obeys at once only if its flags name another voter of that primary. Otherwise it probes the nodes that they name. It refuses if one of them belongs to
another cluster or is a voter on a backup, and is a seed or lists this node as a voter. It also refuses unless something relates it to the primary: the primary
counts it as a voter, one of those nodes belongs to its cluster, or two of its `--voters` are superseded ones.

**What failed.** The first version knew another cluster only by its commits. Its test failed once in 20 runs: between the first entry and the first commit
of the restored group, the backup was neither a backup nor a member.

**What remains.** A node that the primary still counts as a voter obeys while none of those nodes answers with data. It then has the disk, the flags and the messages
of an emptied voter whose fellow founders were all replaced, which must rejoin. The same holds for a new cluster at two or more addresses of lost voters. No write is lost.

**Cost.** Up to 0.6 s before an emptied voter with outdated flags rejoins. An emptied, superseded voter whose flags lead to no node of the forced cluster no longer becomes its replica.

**Tests.** The two `test_keep_an_empty_*` in `tests/failover/test_new_group.py` and the one in `test_forced_histories.py`; the unit test in `empty_node.rs`;
`keep_an_empty_voter_of_a_backup_out_of_the_original_cluster` in the simulation. The case without `is_backup_first` is the expected failure for the rest.
