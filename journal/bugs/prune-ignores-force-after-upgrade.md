# `prune` deletes a backup of 0.4.0 from before a force

Found by an independent tester (a model) of the operator's tools. Fixed where one of the two backups is of this release.

**How it showed.** A backup of 0.4.0 was the only copy of 1,000 acknowledged writes. A lagging replica was upgraded and forced, and two more backups with `prune --keep 2` deleted it.

**Cause.** If either manifest lacked a lineage, only the order in time decided, and a forced history always has the higher position.

**Fix.** A backup whose lineage has a force succeeds no backup without a lineage, and one without a lineage succeeds none that has one.

**Cost.** If a cluster has ever been forced, or is rolled back, its last `N` backups of the other release stay until `delete`.

**What remains.** Two manifests of 0.4.0 do not show a force between them, so `prune` treats them as that release does.

**Test.** `keep_the_latest_backup_of_each_copy_of_a_data_directory` in `backup/src/retention.rs`.
