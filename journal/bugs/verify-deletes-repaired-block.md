# `verify --delete-damaged` deleted a block that a new backup had repaired

Found by an independent tester (a model) of the operator's tools.

## How it showed

`verify` read a truncated block. A backup then replaced it and succeeded, and `verify` deleted the replacement at its end.

## Cause

The deletion took no lock, and acted on an old read.

## Fix

It takes the lock of a collection, and reads each block again before it deletes it. `delete_blocks` now takes the lock as an argument, and checks it before each attempt.

Cost: nothing is deleted while a backup runs. New backups no longer depend on that deletion.

## Test

`test_keep_a_damaged_block_that_a_backup_replaces_during_the_verification` in `tests/storage/test_backup_faults.py`.
