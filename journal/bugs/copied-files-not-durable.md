# A power loss after a restore lost acknowledged writes

**Found by** an independent check of the operator's tools.

**How it showed.** A backup was restored with `cp -r`, the node acknowledged writes, and the power failed within the kernel's writeback
delay. `checkpoint/manifest` was then empty, on all three voters at once, and the log alone could not rebuild the data.

**Cause.** A node assumed that the files that it finds are durable, which holds only for those that a node wrote.

**Fix.** A start fsyncs the consensus state, every file in `log/` and `checkpoint/`, and the directories.

**Cost.** One fsync for each file at a start. The first start on a fresh copy waits until it is on the disk.

**Test.** `test_keep_acknowledged_writes_on_a_copy_that_was_not_fsynced` in `tests/storage/test_power_loss.py`.
