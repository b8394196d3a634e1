# A start deleted files that no node had written

**Found by** an independent check of the operator's tools, and one that followed up leads.

**How it showed.** `--data-dir /data` in place of `/data/vectors` deleted the real data directory.
Foreign files in `checkpoint/` went with the first checkpoint. After `lock` was removed, a second
process could open the directory.

**Cause.** `vectors/` was removed recursively, and in `checkpoint/` every file that the manifest did not
name. The lock was on a file that can be created again.

**Fix.** A node removes, renames or reuses only names that it generates. `log/status` and
`checkpoint/manifest` are names that another program could use too. So a directory without any file of
a node is refused if one of the three subdirectories has content. The directory itself is locked, as
well as `lock`, which earlier releases use.

**Cost.** A new data directory must not have other files in `log/`, `checkpoint/` or `vectors/`.

**Tests.** `crates/persistence/tests/persistence/foreign_files.rs`.
