# Leads about full disks

**Found by** independent checks that read the code and had no time to reproduce them.

| Lead | Outcome | Test |
|---|---|---|
| `abandoned/` on a full disk | Nothing was lost. But the node counted the files that it had to keep as free space, and `detail` did not say what to do. It now refuses the snapshot and names both ways out. If the first checkpoint does not fit beside `abandoned/`, `detail` names that directory. | `test_keep_abandoned_writes_on_a_full_disk_until_space_returns` |
| Graph repair after deletes fills the reserve | Not reproduced. Deleting 100,000 of 200,000 vectors at the reserve took 12 MiB of its 128 MiB. A larger repair starts checkpoints, which allocate their files first, and it stops at 32 MiB of free space. One window remained: the log could take the space that the gradual removal of the previous checkpoint freed, which lasts long at hundreds of millions of vectors. That removal is now immediate while space is low. | None |
| `BACKUP` checks the wrong file system | Already fixed with [bug 13](13-shared-backup-directory.md). Writes during a backup could still leave it holding the next checkpoint's space; such a backup now fails and is removed. | `test_check_the_space_of_the_file_system_that_holds_the_backups`; none for the second case |
| A redo in disk mode trusts cached pages after a failed writeback | Already fixed with [bug 50](50-failed-checkpoints.md): a restore fsyncs each vector file and evicts its pages before it reads them. | None; it needs a failing block device |

The tests are in `tests/storage/test_full_disk.py`. The changes cost nothing.

One regression of this release was caught by `test_purge_the_retained_log_to_start_on_a_full_disk`: a copied directory changes the consensus
state at its start, and on a disk without a free block the node exited before it could purge its log. The state is now overwritten in place
if no new file fits. A power loss at that moment can tear it, which counts as a damaged state.
