# One failed `lstat` made `prune` delete the blocks of a backup

Found by an independent tester (a model) of the code's assumptions.

## How it showed

With one `ESTALE` for a manifest, `prune` exited with 0 and deleted all blocks of that backup.

## Cause

`object_store` omits an entry of a directory whose `lstat` fails, and the collection took the listing for complete. The listing of locks had the same flaw, so a running backup could be overlooked.

## Fix

Directories are listed by `directory.rs`, which passes on each error. An entry that vanishes between `readdir` and `stat` stays in the listing: as a lock it counts as held, and as a manifest it stops the collection unless a second listing lacks it.

Cost: one more listing of the manifests for each collection.

## Test

`test_delete_no_block_while_the_status_of_a_manifest_cannot_be_read` in `tests/storage/test_backup_faults.py`.
