# A waiting backup paired an old store with a new log

Found by an independent tester (a model) of the operator's tools.

## How it showed

A replica accepted `BACKUP.START` while a `prune` held the lock, and synced again after `FAILOVER FORCE`. The backup succeeded. Each later one continued it, passed `verify`, and restored none of the writes since the force.

## Cause

The backup took the store at once, and its lease on the log only after the wait. Only a reset during the lease was detected. A redo skips each record that was planned on another one, so the mixed files loaded and matched their digests. `BACKUP` had the same gap while it waited for another local backup.

## Fix

Both kinds of backup end as soon as the lifecycle's version changes, as a checkpoint does, and check that again after their last read. The version changes before any reset of the log. For repositories that already hold such a backup, `PositionCheck` follows the parent hashes from the checkpoint through the log, and compares the result with the manifest's position. `verify`, `restore`, `prune` and a backup that would continue another one all run it.

Cost: a backup fails if its node syncs again or rebuilds its graph meanwhile.

## Test

`test_end_a_waiting_backup_when_its_node_syncs_again`, `test_neither_restore_nor_continue_a_backup_of_two_histories` in `tests/storage/test_backup_faults.py`.
