# An empty node of a restored cluster joined the original

**Found by** a developer, from a lead that [the fix for backups](bug-original-fences-restored-voter.md) had left.

**How it showed.** An empty node started at the address of a dead voter, with flags that named a restored cluster. The original's primary announced
itself first. The node became its voter, and answered with the original's data.

**Cause.** An empty node obeyed any primary, because a voter that has lost its disk must rejoin even if its flags are out of date.

**Fix.** If its flags name no other voter of that primary, it first probes the nodes that they do name. It refuses if one of them belongs to
another cluster or is a voter on a backup, and is a seed or lists this node as a voter.

**What remains.** If none of those nodes answers with data, it still obeys. It then has the disk, the flags and the messages of an emptied voter whose fellow
founders were all replaced, which must rejoin. So start the backup first, or remove the dead voter from the original. No write is lost: a restored group
waits, and its `detail` names the voter of another cluster.

**Cost.** Up to 0.6 s before such an emptied voter rejoins.

**Tests.** The two `test_keep_an_empty_*` in `tests/failover/test_new_group.py`, and `keep_an_empty_voter_of_a_backup_out_of_the_original_cluster` in the simulation.
The case without `is_backup_first` is the expected failure for the rest.
