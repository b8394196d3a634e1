# `SAVE` confirmed a checkpoint with a damaged vector file

**Found by** an independent check of the operator's tools, as a lead.

**How it showed.** A lone primary's vector file was damaged while the node ran with intact memory. `SAVE` succeeded and purged the log.
After the next restart the node had no usable copy.

**Cause.** A checkpoint writes only the changed blocks of a vector file, and never read the others.

**Fix.** In memory mode `SAVE` compares the file with the memory, and overwrites each vector that differs and whose copy in memory matches
its checksum. While the log is complete, every checkpoint in either mode reads the file first, because it is about to give up the only
other copy. In disk mode damage then makes the node replay that log.

**Not covered.** Later background checkpoints read nothing, which keeps their I/O in proportion to the writes. Damage that follows the last
check is the loss of a lone primary's only disk.

**Cost.** `SAVE` in memory mode reads all vectors from the disk. So do the checkpoints within the first `--log-retention` of a cluster.

**Test.** The first two tests in `tests/storage/test_vector_file_faults.py`.
