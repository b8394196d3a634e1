# Bug 7: a backup in a used directory passed for the original cluster

**Found by** an independent check (operator).

**How it showed.** A backup was copied into a directory on which a node had been started once. That node joined the
original cluster and replayed the `FLUSHALL` that the restore was to undo. After `FAILOVER FORCE` it overwrote the original.

**Cause**, shared with bugs 8, 11 and 60. A directory's identity came from its flags and from which files existed: "no
`consensus.state`" meant "backup", and the state named no cluster and no voters.

**Fix** (`identity.rs`). Version 2 of the state stores a committed entry with its cluster id and voters, and the log's origin.

- `BACKUP` writes a state that says "backup" and names the last entry. A copy over a used directory replaces the old state
  with it. If the directory's old log wins over the copied one, the last entry differs and the node exits.
- A released backup has no state. It also has no `lock`, which every started directory has, and gets its state before
  that file is created, so that a first start that fails does not change what it is.
- A voter whose state and log name different clusters exits.

Rejected: treating a mismatch as a backup. The directory may then hold files of both clusters.

A released backup that was copied over a directory of the *same* cluster still looked like an old disk. The difference is that an
old disk's state knows its checkpoint. So version 2 of the manifest marks a checkpoint that a node wrote for its own directory, and
the state keeps the id of the unmarked one that it began with, after a restore or an upgrade. Any other unmarked checkpoint is a
backup's. It starts a new cluster if the log begins at it, and is refused otherwise.

Rejected: storing a recent commit in the state, which a backup's log would lack. It costs periodic fsyncs, and would refuse a voter
whose log alone is old.

**What remains.** If an earlier release was the last to use the directory, its state says nothing of the checkpoint. The backup's files
are then those of a node that has just synced, which must rejoin. If the flags change to those of a lone primary at that start, as in a
restore, the node now exits and names both remedies. With unchanged flags the two runs are equal;
`tests/known_issues/test_ambiguous_directories.py` has the expected failure.

**Cost.** The state and the manifest have version 2, which earlier releases refuse.

**Test.** `tests/failover/test_identity.py`.
