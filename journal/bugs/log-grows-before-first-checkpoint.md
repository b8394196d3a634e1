# A synced node with a data directory purged no log before its first checkpoint

Found by an independent tester (a model) of the core and the sync, by reading.

**How it showed.** With its second stage delayed and `--log-retention 1mb`, a replica kept all 32 MiB that were written. A long second stage or rebuild under writes could fill its disk.

**Cause.** The purge followed the latest checkpoint, and there was none. Yet no restart can use that log: without a checkpoint the node syncs again.

**Fix.** Until its first checkpoint a synced node purges up to its cursor once its disk is low, also before its store is verified. A first attempt always purged.
An independent tester (a model) showed that `abandoned/` then lacked acknowledged writes after a force, because that log is all that such a node can keep.

**Cost.** On a low disk such a node still keeps only the end of its abandoned writes, where it would otherwise have stopped following.

**Test.** `test_purge_the_log_before_the_first_checkpoint_only_on_a_low_disk`.
