# Any local user could read a node's files

**Found by** an independent check of stress and guards.

**How it showed.** Another user read a document from the temporary log of a replica with a password.

**Cause.** Files and directories got the default mode under the inherited umask. Data directories and
backups had the same fault.

**Fix.** The node sets its umask to 077 before it creates a file, and makes the `log/`, `checkpoint/` and
`vectors/` of an existing directory private. Existing backups keep their mode.

**Cost.** A program that copies backups must run as the server's user.

**Test.** `test_deny_other_users_access_to_every_file` in `tests/storage/test_only_copy.py`, and the test
in `crates/disk/src/temporary_directory.rs`.
