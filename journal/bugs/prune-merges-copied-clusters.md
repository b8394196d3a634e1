# `prune` deleted all backups of one of two copies of a cluster

Found by an independent tester (a model) of the operator's tools.

## How it showed

An upgrade was rehearsed on a copy of a data directory, under another name and with the same repository. The copy had the higher position, and `prune --keep 2` deleted every backup of the original.

## Cause

Backups were grouped by cluster id, which a copy shares.

## Fix

A backup expires only in favor of successors: backups with the same id and name whose lineage continues its own. A forced history succeeds no earlier one. A first attempt let it succeed the backups from before its own, and an independent tester (a model) showed that a rehearsal on a forced copy then displaced all backups of the running original. The name alone would not have separated unnamed copies. The manifest has the lineage as an optional field, which 0.4.0 ignores; between two of its manifests the id, the name and the order in time decide. For a mixed pair see [the next bug](prune-ignores-force-after-upgrade.md).

Cost: the last `N` backups of a history that another one has left, or of a cluster before it got a name, stay until `delete` removes them.

## Test

`test_keep_the_backups_of_each_copy_of_a_data_directory` in `tests/storage/test_backup_faults.py`. The unit tests of `retention.rs`.
