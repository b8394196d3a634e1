# A checkpoint that cannot fit takes the log's last space

Found by repeated runs of `test_lead_below_the_reserve_despite_a_backfill_of_large_documents`. Fixed for a single file.

**How it showed.** With 20 MiB free, `FLUSHALL` got `OOM` in 5 of 140 runs. Each time a checkpoint had just failed to allocate 48 MiB.

**Cause.** `fallocate` takes all free blocks before it reports `ENOSPC`. A node on a full disk tries a checkpoint every 5 s, so the disk had no space at all for a moment. An append at that moment would fail the log.

**Fix.** `BlockFile::allocate_bytes` compares the size with the free blocks first. For root those include the reserved ones, so it refuses nothing that would have succeeded. The test then passed 200 times, 27 of them beside such a checkpoint.

**A regression of that fix.** An independent tester (a model) ran a replica on a ramfs, which reports no blocks, and it could allocate nothing. Such a file system is now exempt (`test_save_on_a_replica_whose_file_system_reports_no_blocks`).

**What remains.** A checkpoint whose first files fit, and whose later ones do not, holds the space of the first until it has failed.
