# A node that caught up on a tight disk then failed every checkpoint

Known from the earlier fixes of full disks.

**How it showed.** A follower or replica returned with a long log to fetch. That took the space of its next checkpoint, without which the log is never purged. It synced again, or stayed full.

**Cause.** The primary fits each record to the disks of a quorum when it plans it. A node that was away gets all records at once, even while it loads its checkpoint, and had no reserve until it was verified.

**Fix.** The log of a node that follows refuses entries, as on a full disk, once they would take the reserve and a checkpoint could purge 16 MiB. The node verifies its store, writes that checkpoint and goes on.
After a failed checkpoint the log no longer waits, so deletes still arrive. The reserve is set from the files at the start, and includes the entries that are not applied yet.

**What failed.** Failing the log's writer also failed the checkpoint, which must sync the log first. Waiting only while the estimated checkpoint fitted ended too early, because the estimate counts each overwrite as new data.

**Cost.** Once 16 MiB of log follow its checkpoint, such a node makes one `statfs` call for each append. A voter leaves its Raft session while it waits.

**Test.** `test_catch_up_on_more_log_than_the_disk_can_hold_beside_a_checkpoint` in `tests/storage/test_full_disk.py`.
