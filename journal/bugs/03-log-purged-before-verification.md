# A lone primary purged the log that would have repaired its checkpoint

**Found by** an independent check of the operator's tools, and one that followed up leads.

**How it showed.** With one flipped bit in a vector file, a node whose log had never been purged lost
its first segment during the start, during the replay, or after the replay had removed the checkpoint.

**Cause.** Loading a checkpoint released the log before it, but a vector file is verified only after
the redo. Nothing took the release back. After a restart, segments also counted with their allocated
size, so the retention was exceeded early.

**Fix.** Only the checkpointer releases the log: up to the current checkpoint, and only while the
store is verified. A finished segment counts with a lower bound of its content.

**What failed.** The first version kept a node from starting on a full disk. It could not append, so it
never caught up, never verified, and never purged the log that it only retained. A node whose log has
failed now [verifies at its stored commit index](02-forced-primary-without-checkpoint.md).

**Audit of the other deletions.**

| Deletion | Result |
|---|---|
| Local data before a sync | Now [checked against the history on disk](06-replica-discards-only-copy.md), and [kept aside](14-abandoned-writes.md) after a force |
| Files in `vectors/`, `checkpoint/`, `log/`, `backups/` | Now [only the node's own](05-foreign-files-deleted.md) |
| Reuse of a purged segment | Now skips a file with a second hard link |
| A damaged checkpoint after a replay | Already waited for the verification |
| A prefix of the primary's history, when a donor promises a snapshot | Unchanged. A quorum has those writes, and keeping them would double the disk space of each sync. |

**Cost.** None.

**Tests.** `test_keep_the_log_until_a_checkpoint_is_verified` in `tests/storage/test_only_copy.py`, and
`test_purge_the_retained_log_to_start_on_a_full_disk` in `tests/storage/test_full_disk.py`.
