# A refused start on an unfinished restore let `INIT` reuse the original's name

Found by an independent tester (a model) of the operator's tools.

## How it showed

A restore was killed while it wrote the log, and a supervisor started the node, which exited. After the restore was repeated, `INIT` accepted the name of the original.

## Cause

The start wrote a state for a backup of an unknown cluster before it locked the directory and saw the marker. The restore kept that state. `BACKUP` had a like gap: it wrote the state after the directory had its name, so a crash left a backup without the cluster's name.

## Fix

The start locks and checks the directory first, a restore replaces any state, and `BACKUP` writes the state before the rename.

Cost: none.

## Test

`test_change_no_file_in_a_refused_start_on_an_unfinished_restore` in `tests/storage/test_backup_faults.py`.
