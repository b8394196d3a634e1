# `BACKUP` confirmed an unusable backup in a shared directory

**Found by** an independent check of the operator's tools.

**How it showed.** `backups/` of two nodes led to one volume. Of two simultaneous backups, a confirmed
one lacked files.

**Cause.** Both used, and first removed, the staging directory `.partial`.

**Fix.** Each backup has a staging directory of its own with a locked file, and only one whose lock is
free is removed. The temporary directory of a replica already worked so, and both now share the code.
The check for free space also looked at the log's file system; it now looks at the backup's.

**Cost.** None.

**Test.** `share_a_backup_directory_with_other_nodes` in `crates/persistence/tests/persistence/foreign_files.rs`.
