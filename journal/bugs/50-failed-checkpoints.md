# Failed checkpoints filled the disk, or stopped all later ones

**Found by** an independent check of the operator's tools, who later found the lost header too.

**How it showed.** Each failed first checkpoint left its files. In disk mode, one failed fsync of a vector
file failed every later checkpoint. In memory mode the next one succeeded without the file's header,
which the failed writeback had lost, and purged the log.

**Cause.** Without a manifest, no file was ever removed. The fsync's error was kept for good, rightly,
because the kernel drops the pages, but nothing found out what was lost. The header was written once.

**Fix.** Without a manifest, only the files that existed at the start are kept. Each save in memory mode
writes the header. In disk mode, the save after a failed fsync rewrites the header, evicts the file from
the page cache and checks every vector. A lost vector is damage: the node fetches its data, or
[reloads it](40-damaged-memory-is-served.md) and redoes the log, which was not purged. A restore
evicts the file too, since a redo skips vectors that the file seems to hold.

**Cost.** One read of the file after a failed fsync. A restart in disk mode begins with a cold page cache.

**Tests.** `tests/storage/test_failed_fsync.py`, and `remove_the_files_of_a_failed_first_checkpoint` in
`crates/persistence`. The eviction has no test, which would need a failing block device.
