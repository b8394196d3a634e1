# Backups read what they trust

A nightly job reads only exit statuses. In 0.4.0, `create` and `prune` both exited with 0 while the repository held no backup that restored, because both took a block's name and size for its content.

| Option | Result |
|---|---|
| Leave it to `verify --delete-damaged` | The behavior of 0.4.0. It protects only a job that runs it between `create` and `prune`, cannot act on an unreadable block, and raced with backups. |
| Record each `verify` in the repository, and trust a recent record | `verify` would need write permission, and the block can change after the record. |
| Compare the storage's checksums | They are stored beside the bytes and not computed by a listing. A directory has none. |
| `create` downloads what it reuses | Chosen. It is the only one under which 0 means that the backup restores, and it repairs older backups too. |
| `prune` verifies only the latest backup of each cluster | The cheapest way never to delete the last intact one. But `--keep 14` could then leave one intact backup. |
| `prune` verifies the `N` that it keeps | Chosen. It reads each shared block once, and [also if no backup expires](bugs/prune-succeeds-despite-damage.md). |

The price is ingress and time. An incremental backup uploads as little as before, and downloads the rest with four requests at a time, so that its hashes leave the node's other cores alone. With writes that change most blocks each day, `prune --keep 14` downloads up to 14 times the data. Where that is too much, `delete NAME` reads no block.

An unreadable block is never deleted: an outage, an expired key and a bad sector look alike, and deleting would turn the first two into a loss. Overwriting it is safe in all three cases.

One run of each release at 400,000 vectors and MinIO, on a machine whose load changed between them: an incremental backup took 1.4 s beside a `verify` of 1.3 s, and in 0.4.0 it took 0.2 s beside 0.3 s. So it now costs about one `verify`.

## The random test

`tests/storage/test_backup_random.py` runs rounds of concurrent `create`, `verify`, `prune` and `restore` on three nodes. Of the requests or file calls, 3% fail. Rounds add damaged blocks, killed commands, restarts, and elections or forces. It hashes the repository's files itself, and starts a node on each new backup to compare it with a model.

It found that a listing of a directory began again after each failed `stat`, and so never ended on a mount with many files and a few errors. Each call is now repeated first.

With all choices independent, planted defects escaped in turn: no block outlived a write, a forced history's log was too short to reach the old store's index, or the damage was of a kind that `list` shows. Each run now has every fault in a random order, and unchanging vectors.

| Planted defect | Failed runs, of the 4 in CI |
|---|---|
| A block is reused by its size | 4 |
| A backup is continued although it is damaged | 3 |
| `prune` counts a damaged backup | 1 |
| A collection ignores the locks of backups | 2 |
| A listing omits a file whose `stat` fails | 2, both in a directory |
| A backup outlives its store | 2 |
| A read checks only a block's size | 4 |
| The last log entry is left out | 1 |
