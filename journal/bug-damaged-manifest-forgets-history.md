# A replica with a damaged manifest follows any primary (open)

**Found by** an independent tester (a model) of storage, in
[the fix for replicas without a store](bug-06-replica-discards-only-copy.md).

**How it shows.** A lone primary returns with an empty disk, and its replica restarts with a flipped bit in
`checkpoint/manifest`. The replica replaces its files, which no node could load, with the empty snapshot.

**Cause.** The lineage is in the manifest. A replica's log starts at its snapshot and may have no record
with a lineage, so the files count as having no history.

**Not fixed.** Comparing only the last position would delay the loss until the new cluster has as many
writes. A fix needs the cluster id of the log's entry headers in the primary's replies, or a second copy
of the lineage.

**Test.** `test_keep_the_files_of_a_replica_whose_manifest_is_damaged` in `tests/storage/test_only_copy.py`,
an expected failure.
