# A replica without a store replaced the only copy with an empty snapshot

**Found by** an independent check that followed up leads.

**How it showed.** A replica had stopped at its memory limit, or had once failed to open its
checkpoint. Its primary returned with an empty disk, and the replica synced from it.

**Cause.** The lineage lived only in the store. Without one, the node took itself for empty.

**Fix.** The lifecycle keeps the history of the files until they are discarded. The applier extends it
through the committed log, from the dropped store or the checkpoint's manifest. The store's own
position would not do: a primary with an old disk can be ahead of it and still lack writes in the log.
The polls and the one function that discards local data (`cluster/src/local_data.rs`) both check it.

**Cost.** After a store is dropped or fails to load, the log that follows it is read once. A replica
with damaged files no longer follows another cluster until its directory is emptied.

**Tests.** `test_keep_the_files_of_a_replica_that_cannot_load_them` in `tests/storage/test_only_copy.py`,
and `keep_the_files_of_a_dropped_store_from_a_primary_that_lacks_their_writes` in `crates/lifecycle`.
