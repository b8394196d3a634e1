# `prune` exited with 0 after it had found a damaged backup

Found by an independent tester (a model), whose part was the operator's tools.

**How it showed.** `prune --keep 2` printed that the latest backup was damaged, kept an older one in its place, and exited with 0. A nightly job reads only the status.

**Cause.** The damage only went into the selection of the backups to keep.

**Fix.** `prune --keep` finishes its work, and then fails if a backup remains that it has found to be damaged, or whose blocks are missing.

**Cost.** The job fails until that backup is deleted or expires.

**Test.** `test_count_only_intact_backups_as_kept` in `tests/storage/test_backup_faults.py`.
