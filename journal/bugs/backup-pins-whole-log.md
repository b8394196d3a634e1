# A backup under writes failed when disk space was low

Found by an independent tester (a model) of the operator's tools, as a lead.

## How it showed

The backup failed with "the store was replaced", although it needs no local disk space.

## Cause

It uploaded the log last, and so pinned every entry since its start. With little space, a checkpoint breaks each lease on a segment that it can purge.

## Fix

The log is uploaded beside the checkpoint, at up to half of the bytes, and the lease advances with it. A backup that still falls behind, or a local one, fails with a message that names the purge.

Cost: a second buffer of 4 MiB.

## Test

`test_let_the_node_purge_the_log_that_a_running_backup_has_read` in `tests/storage/test_backup_faults.py`. It shows the purge during a backup, and fills no disk.
