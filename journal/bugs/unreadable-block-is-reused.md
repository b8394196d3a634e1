# An unreadable block spoiled all later backups

Found by an independent tester (a model) of the operator's tools.

## How it showed

MinIO detected a changed bit and failed the read. `verify --delete-damaged` ended at that error, and the next backup reused the block.

## Cause

Only a deletion kept a backup from reusing a block, and only a successful read led to a deletion.

## Fix

A backup replaces a block that it cannot read back. `verify` reports such a block and goes on, unless a listing fails too, which means an outage. It does not delete the block, because a failed read is no evidence that the bytes are gone.

Cost: the retries of an unreadable block delay `verify` by 5 s, and a backup by up to 20 s.

## Test

`test_back_up_beside_an_unreadable_object_and_do_not_delete_it` in `tests/storage/test_backup_faults.py`.
