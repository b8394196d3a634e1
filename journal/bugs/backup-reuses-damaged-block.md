# A backup reused a damaged block, and `prune` deleted the last intact one

Found by the documents of 0.4.0 in part, and by an independent tester (a model) of the operator's tools.

## How it showed

One byte of a block changed. The next backup reused it and succeeded, and `prune --keep 2` kept two backups that could not be restored and deleted the one that could.

## Cause

Both took a block of the right name and size for intact.

## Fix

A backup downloads each block that it reuses, and uploads it again if it differs or cannot be read. It continues the latest backup only if all of that verifies. `prune --keep N` verifies `N` successors before it deletes a backup. See [the decision](../backups-read-what-they-trust.md).

Cost: an incremental backup downloads what it does not upload, and a `prune` that deletes a backup downloads the kept ones, each shared block once.

## Test

`test_reuse_no_changed_block`, `test_count_only_intact_backups_as_kept` in `tests/storage/test_backup_faults.py`.
