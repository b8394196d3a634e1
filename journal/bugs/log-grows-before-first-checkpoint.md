# A synced node with a data directory purged no log before its first checkpoint

Found by an independent tester (a model) of the core and the sync, by reading.

**How it showed.** With its second stage delayed and `--log-retention 1mb`, a replica kept all 32 MiB that were written. A long second stage or rebuild under writes could fill its disk.

**Cause.** The purge followed the latest checkpoint, and there was none. Yet no restart can use that log: without a checkpoint the node syncs again.

**Fix.** Until its first checkpoint a synced node purges up to its cursor, also before its store is verified.

**Test.** `test_purge_the_log_before_the_first_checkpoint` in `tests/test_sync_faults.py`.
