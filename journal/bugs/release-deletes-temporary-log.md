# An earlier release deleted a running replica's temporary log

**Found by** an independent check of syncs, in the fix for
[shared backup directories](13-shared-backup-directory.md).

**How it showed.** A replica of the previous release started on the same host, and a new one without
`--data-dir` stopped following at its next segment.

**Cause.** The lock had moved from the directory to a file in it, so the release saw no lock.

**Fix.** Both are locked. A directory without the file is judged as before, by its own lock and its age.

**Cost.** None.

**Test.** The test in `crates/disk/src/temporary_directory.rs`.
