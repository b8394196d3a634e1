# A replica with a failed log deleted its data for a snapshot that it could not store

**Found by** an independent check that checked histories.

**How it showed.** Another file filled a replica's disk, and the primary purged the entries that it
lacked. The replica dropped its store and checkpoint, failed to reset its log, and answered `LOADING`.

**Cause.** Nothing checked the log before the discard.

**Fix.** While the log has failed, local data is discarded only if
[a snapshot fits in its place](47-followers-without-disk-reserve.md).

**Cost.** None.

**Test.** `test_keep_the_data_of_a_full_replica_that_cannot_store_a_snapshot` in `tests/storage/test_full_disk.py`.
