# A node with its files on a tmpfs was killed while it was filled

Noted during the fixes of [bug 43](43-text-kills-voters.md) and the other memory bugs.

**How it showed.** In a cgroup of 1 GiB with `--data-dir` in `/dev/shm`, a load ended with the kernel killing the node, before any `OOM` reply.

**Cause.** The files' pages count toward the cgroup, but are not resident in the process. And the file system reported its own size as free.

**Fix.** The free space of a tmpfs is at most the memory that is left, so the reserve for the next checkpoint holds in memory. The free memory
leaves out the `shmem` of the limiting cgroup, or of the machine. Other users of the same tmpfs count only if they share that limit.

**Replicas.** An independent check of the storage and replica fixes had a replica with 534 MB of data killed in 1 GiB, at each of
three starts. Only the log and `BACKUP` asked for the free space. A checkpoint, a sync and the vector files relied on `ENOSPC`, which a tmpfs that is
larger than the cgroup never returns. `BlockFile`, which writes them all, now returns that error itself before a file on a tmpfs outgrows the memory.

**Restarts.** Six replicas in 1 GiB got about 500 MB of text or vectors, by a sync or by following, in both storage modes. All survived that and a rewrite of all keys. Five also survived a restart,
and recovered after `FLUSHALL`. The sixth had filled its memory with the log of 4 MiB documents, and was killed in its redo, in both of two runs.
The stream had filled the memory that the redo had yet to take. Such a redo now stops before it is killed, and the node syncs once the data fit (`test_restart_a_replica_whose_log_has_filled_a_tmpfs`).
The test still killed the replica in one of seven runs, after its verification. So the check now precedes every batch, and the log's unsynced entries on a tmpfs take 1/8 of the spare memory, where they could take 256 MiB.

**Voters without a primary** were still killed in such a redo. Any node now stops it before 1/8 of the spare memory is left, names the sizes and keeps its files
(`test_keep_the_only_copy_on_a_tmpfs_whose_log_leaves_no_memory_for_it`). The margin is a third of a replica's, because the node may have the only copy.
That test failed once in 20 runs. A background thread first measured the files, probably after the redo had begun, so the start now measures them.
That stop first relied on the estimate for a whole batch, which does not subtract what overwrites free. An independent tester (a model) showed voters that never served with half of their memory free.
The estimate now only shortens the batch, and the node stops on the measured memory (`test_redo_overwrites_on_a_tmpfs_whose_sum_exceeds_the_free_memory`).

[One large record](large-record-kills-tmpfs-redo.md) still got it killed.

**The restart test.** Its first form restarted a replica with 528 MiB of documents and as much log in 1 GiB, and expected it to serve, which no node can.
`test_restart_a_replica_that_has_followed_the_stream_on_a_tmpfs` restores that sequence: with half of the documents the replica must serve, and with all it must survive and serve after a delete.
A reviewer (a model) ran the first form again. That replica can serve all documents after a new sync, but whether it is refused the space for one depends on where its log ended: it served in one of two runs.
The test sent its delete before the redo had ended, and read no value. It now does both.

**Cost.** Such a node reads `memory.stat` or `/proc/meminfo` for each measurement of its free space, and each write that grows a file. Other nodes do not.

**Test.** `test_refuse_writes_before_files_on_a_tmpfs_fill_the_cgroup` and `test_survive_a_checkpoint_of_a_replica_on_a_tmpfs` in `tests/storage/test_client_peaks.py`.
