# Bug 11: a missing state or a copied directory gave a second primary

**Found by** two independent checks (leads and operator).

**How it showed.** The first node of a grown cluster lost `consensus.state` and led alone. A copy of a promoted primary's
directory led although it was started with `--replica-of`.

**Cause.** As for [bug 7](07-backup-in-used-directory.md). In addition, a special case kept a promoted node a primary
when its address changed, and a copy cannot be told from a move.

**Fix.** A missing state beside `lock` is damage, and is recreated from the log.

The special case was first deleted. A check then showed that a recreated container needs it: a promoted primary gets a new
address and its old flags. It now applies only if `--replica-of` is unchanged and no primary answers at the old address.
That still took a copy for a move while the original was down.

The claim that the two cannot be told apart was wrong: the files are equal, but the directory is not. The state now stores the
directory's inode number and creation time. A recreated container has the same volume, and a rename keeps both. A copy does
not, so its flags decide its role. The device number is left out, because it changes from one mount to the next.

Rejected: letting the node at the new address supersede the old one, as a forced failover does. A week-old copy would then
abandon the original's writes.

**What remains.** A clone of the whole block device has the same inodes. While the original is down, its disk, flags and messages
equal those of a recreated container, which must lead. It used to stay a second primary for good. It now probes its former addresses once a second,
and is fenced when a primary of its history answers there (`test_stop_a_clone_once_the_promoted_original_returns`). The clone yields because a staging
copy must not stop the original. So a primary that has really moved stops if an old copy starts at its former address.
`tests/known_issues/test_ambiguous_directories.py` has the expected failure for the time before.
A state of an earlier release names no directory until this one has started on it.

**Cost.** A promoted primary that is moved by copying its files must drop `--replica-of`, or be forced again.

**Tests.** `test_rejoin_as_the_first_node_of_a_grown_cluster`, `test_start_a_copy_of_a_promoted_primary_as_a_replica` and
`test_make_no_primary_of_a_copy_while_the_promoted_original_is_down` in `tests/failover/test_identity.py`.

The first version of this fix wrote the state at the start of every copy, and so kept one from starting on a full disk. A start now
goes on if it cannot store what it has merely observed (`tests/storage/test_full_disk.py`).
