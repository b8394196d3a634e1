# Backups to object storage: blocks, the log, and locks

`BACKUP` wrote a full copy to the node's own disk. At 300M vectors of 768 dimensions that is about
1 TB of spare disk, and the copy is lost with the machine.

## What is stored

| Option | Result |
|---|---|
| Upload the node's checkpoint | Its vector files are overwritten in place during the upload, and a replica without `--data-dir` has none. Rejected. |
| Write a local backup, then upload it | Needs the spare terabyte. Rejected. |
| Stream the files of a checkpoint from the store, cut into 4 MiB blocks named by SHA-256 | Chosen. A restore is a download, and the existing code loads and checks the result. Incremental and resumed backups are one rule: skip a block that exists. |

## Blocks alone are not enough

Slots are equal on all nodes, so vector blocks match between nodes and shard counts. But documents
are ordered by key hash, and an insert edits the links of scattered rows, so 1% of new documents
changes every block of both. Updates reuse scattered slots, and a few thousand of them touch every
vector block too.

Smaller blocks do not help: at 4 KiB, a terabyte needs an index of 250M hashes. A delta by row needs
the previous backup's row hashes, and a chain of manifests.

The log already is the exact delta. If the node has the last entry of the cluster's latest backup,
the new manifest copies that backup's block lists and appends the log since then. It names every
block, so there is no chain, and deletion stays a set difference.

Two wrong guesses:

- Bounding only the total size, at 1.25 times a new checkpoint, let a backup of a growing cluster
  become almost all log, since the log of inserts is as large as their data. That restores slowly
  and shares no block with the next checkpoint. The log is now bounded by itself too.
- The log's size estimate averages the entries of a segment. After a bulk load it took ten small
  writes for a quarter of the data, and the backup sent 994 KB in place of under 200 KB. The first 64 MiB
  are now counted.

## Deleting while a backup runs

A running backup relies on blocks that no manifest may name. A grace period by block age does not
protect old blocks that it has skipped. A lock with compare-and-swap is not available for
directories in `object_store`. So each side writes a lock object and then lists the other kind,
which needs only read-after-write listing. A collection that sees a backup skips its work, since a
backup can take an hour; a backup that sees a collection waits.

`prune --keep` first ordered backups by time. A cut-off replica keeps serving, so its backups would
have displaced those with later writes. It now orders by position, and a backup's time is reduced
by the node's lag.

## Credentials

`object_store` falls back on the instance metadata service. A node with a misspelled variable would
then report timeouts of an unknown address, or use the machine's role unasked. That source needs
its own flag. S3 error documents can repeat the key id and the session token, so only their code and
message are logged.

## A digest comparison that was wrong

The first run with 20M vectors reported unequal digests. It compared the new cluster with the
original a minute after the backup, and recorded neither position. Both primaries keep auditing
their graphs, and a new one starts with a million slots. With 500,000 text vectors under `IP`, the
restored digest was equal at first, and seconds later differed in its link part only. That is the
likely cause at 20M, where the parts were not recorded. The script now also starts the restored
directory as a read replica, and compares the whole digest at one position.

At 10M that digest was equal. So was the new cluster's at its start, and 27 s later its link part
alone had changed.
