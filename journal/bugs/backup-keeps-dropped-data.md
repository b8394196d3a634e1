# A running backup kept a dropped table or store in memory

Found by two independent testers (models), of stress and of the sync.

## How it showed

A replica in a cgroup of 1 GiB was killed when an index was dropped and loaded again during a slow backup, and when it synced again during one.

## Cause

The export held its table until the last block was uploaded. The backup held its store, and noticed the broken lease only between two uploads.

## Fix

The export takes the table for the copy of one step, and holds none while it uploads. A checkpoint and a local backup leave a table as soon as it is dropped. Each wait of a backup polls whether the store was replaced, every 20 ms.

Cost: one lookup of the table for each step or write.

## Test

`test_free_a_dropped_table_during_a_stalled_backup`, `test_end_a_waiting_backup_when_its_node_syncs_again` in `tests/storage/test_backup_faults.py`.
