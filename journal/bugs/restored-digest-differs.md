# The digest of a restored backup of 20M vectors differed from its source's

Found by the first measurement of backups at 20M.

## How it showed

`DEBUG DIGEST` of a new cluster on the backup differed from the original's. Neither the positions nor the digest's parts were recorded. It did not show at 40,000 vectors.

## Cause

The comparison was wrong: it compared two primaries. A new primary audits up to a million slots, and each link that it adds is a record, which changes the link part of the digest. A small graph has no missed vector, so its audit writes nothing.

`scripts/measure_backups.py --rows 400000` reproduces it, with 0.4.0 and with this release:

| Node | Position | Documents, vectors, vector hashes | Links |
|---|---|---|---|
| Original | 415435 | `376a…`, `33dc…`, `496f…` | `2c7d…` |
| The backup as a read replica with 13 shards | 415435 | equal | equal |
| The backup as a new cluster, at its start | 415436 | equal | equal |
| The same, about 2 s later | 415437 | equal | `9b31…` |

A fault of size cannot be silent either: a restored node compares its digests with those in the log before it serves, and that node served. Only a restore of another position would pass that check, which `PositionCheck` now excludes.

## Fix

None in the product. The script compares at one position.

At 18M marketplace documents, on commit 14999ac0, a replica with 48 shards wrote a backup of 14.7 GB to MinIO in 60 s, under 2,000 writes/s. Another machine restored it in 49 s, and started
on it as a read replica with 13 shards. It resumed without a sync or a rebuild. Its digest equalled those of the other nodes at each of 20 positions that both reported.
Digests that were taken a few milliseconds apart differed in the link part, as in the first measurement: the primary was auditing.

Cost: none.

## Test

`test_restore_backups_taken_under_writes` and `test_send_only_the_log_or_else_the_changed_blocks` in `tests/storage/test_backup_repository.py`.
