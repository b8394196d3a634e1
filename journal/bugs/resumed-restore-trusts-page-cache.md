# A repeated restore trusted the page cache after a failed fsync

Found by an independent tester (a model) of the operator's tools.

## How it showed

A restore to a full thin volume failed. With more space, the second run downloaded under 1 MB of 20 MB and exited with 0, but the disk lacked the blocks.

## Cause

Pages whose writeback has failed stay in the cache as clean ones. The second run compared those with the hashes, and its fsync had nothing to write.

## Fix

A file that exists is fsynced and evicted from the cache before its blocks are compared.

Cost: a resumed restore reads its files from the disk.

## Test

`test_compare_the_blocks_of_a_resumed_restore_with_the_disk` in `tests/storage/test_backup_faults.py`. It counts the disk's reads; the failed writeback itself needs a loop device.
