# A backup continued a checkpoint whose graph a restore must rebuild

Found by an independent tester (a model) of the operator's tools.

## How it showed

A primary rebuilt its graph between two backups. The second uploaded only the log, and its restore rebuilt the whole graph. The same followed a backup from a replica with a rebuilt graph.

## Cause

A backup was continued if the cluster id and the last log entry matched.

## Fix

The check of the earlier backup returns its checkpoint's graph epoch, and whether that has the shared graph. A node continues it only in the same epoch, and only if it has no better graph itself. The checkpoint is the source of both, so the rule also covers the backups of 0.4.0.

Cost: one new checkpoint after each rebuild.

## Test

`test_continue_no_backup_whose_restore_would_rebuild_the_graph` in `tests/storage/test_backup_faults.py`.
