# A node with `log/` on a mount of its own could not replace its log

**Found** by following a lead of an independent check.

**How it showed.** After a `FAILOVER FORCE` that abandoned its writes, such a replica never synced again. With a damaged log, it exited at each start.

**Cause.** Keeping the abandoned writes made hard links across mounts, and setting the log aside renamed a mount point.

**Fix.** The segments are copied to `abandoned/` if they cannot be linked. A damaged log in a mount point moves to `log/damaged/`, file by file.

**Not covered.** The disk reserve is measured on the log's mount only. `docs/storage.md` asks for one file system.

**Test.** `tests/storage/test_log_mount.py`.
