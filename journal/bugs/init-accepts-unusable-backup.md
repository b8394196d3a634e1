# `INIT` accepted a partly copied or damaged backup

Found by an independent tester (a model) of the operator's tools.

## How it showed

On a copy that had only `checkpoint/`, `INIT` formed an empty cluster. On a backup with one changed bit in a vector, it formed a cluster that never served.

## Cause

A directory was a backup only if it had a log, and otherwise passed for empty. And `INIT` waited only for the load; the digests were compared after the first leadership had begun.

## Fix

A node does not start on a checkpoint without a log in a directory that no node has used. The log includes its status file: a second tester (a model) showed that a cut segment passes without it. `INIT` ends the redo at the backup's last entry, as `FAILOVER FORCE` does, and forms the cluster only once the store is verified. A load that is repeated after a read error counts as damage; it had made `vecgraft init` loop for ever.

Cost: the verification moves ahead of the reply to `INIT`, which says to repeat it after 4 s, as during the load.

## Test

`test_refuse_to_start_on_a_backup_without_its_log` and `test_refuse_a_backup_with_a_damaged_vector` in `tests/failover/test_restores.py`, and `test_refuse_init_while_a_backup_cannot_be_read` in `tests/storage/test_backup_faults.py`.
