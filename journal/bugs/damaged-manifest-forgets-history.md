# A replica with a damaged manifest followed any primary

**Found by** an independent check of storage, in
[the fix for replicas without a store](06-replica-discards-only-copy.md).

**How it showed.** A lone primary returned with an empty disk, and its replica restarted with a flipped bit in
`checkpoint/manifest`. The replica replaced its files, the last copy of the data, with the empty snapshot.

**Cause.** The lineage was only in the manifest. A replica's log starts at its snapshot and may have no record
with a lineage, so the files counted as having no history.

**Fix.** `checkpoint.history` holds a second copy of the lineage and the cursor, so the rule for other unloadable files applies:
the node keeps them from a primary that lacks their writes. A start writes the copy for a backup or an earlier release's checkpoint.
If neither file is intact, the node cannot judge the primary, and keeps its files in `abandoned/` before it syncs.

**Rejected.** Comparing only the last position would delay the loss until the new cluster has as many writes. The cluster id in the log's
entry headers would not show a primary of the same cluster with an old disk.

**Cost.** One small write and two fsyncs for each checkpoint.

**Test.** `tests/storage/test_damaged_manifest.py`.
