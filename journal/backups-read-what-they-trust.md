# Backups read what they trust

A nightly job reads only exit statuses. In 0.4.0, `create` and `prune` both exited with 0 while the repository held no backup that restored, because both took a block's name and size for its content.

| Option | Result |
|---|---|
| Leave it to `verify --delete-damaged` | The behavior of 0.4.0. It protects only a job that runs it between `create` and `prune`, cannot act on an unreadable block, and raced with backups. |
| Record each `verify` in the repository, and trust a recent record | `verify` would need write permission, and the block can change after the record. |
| Compare the storage's checksums | They are stored beside the bytes and not computed by a listing. A directory has none. |
| `create` downloads what it reuses | Chosen. It is the only one under which 0 means that the backup restores, and it repairs older backups too. |
| `prune` verifies only the latest backup of each cluster | The cheapest way never to delete the last intact one. But `--keep 14` could then leave one intact backup. |
| `prune` verifies the `N` that it keeps | Chosen. It reads only if a backup would expire, and each shared block once. |

The price is ingress and time. An incremental backup uploads as little as before, and downloads the rest with four requests at a time, so that its hashes leave the node's other cores alone. With writes that change most blocks each day, `prune --keep 14` downloads up to 14 times the data. Where that is too much, `delete NAME` reads no block.

An unreadable block is never deleted: an outage, an expired key and a bad sector look alike, and deleting would turn the first two into a loss. Overwriting it is safe in all three cases.
