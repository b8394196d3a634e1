# `prune` exited with 0 after it had found a damaged backup

Found by an independent tester (a model), whose part was the operator's tools.

**How it showed.** `prune --keep 2` printed that the latest backup was damaged, kept an older one in its place, and exited with 0. A nightly job reads only the status.

**Cause.** The damage only went into the selection of the backups to keep.

**Fix.** `prune --keep` finishes its work, verifies every backup that remains, and fails if one is damaged.

Two independent testers (models) found faults in the first version. It verified nothing unless a backup was to expire. And the Kubernetes job retried from `create` after each such failure, so four backups a night would have displaced the older nights; a failed `prune` now ends the job.

**Cost.** The job fails until that backup is deleted or expires. It also downloads the backups that stay from before a force.

**Test.** `test_count_only_intact_backups_as_kept` in `tests/storage/test_backup_faults.py`.
