# A load that retried after `OOM` used up the checkpoint's reserve

**Found by** an independent check of memory and disk limits.

**How it showed.** A 600 MiB disk accepted over 15,000 keys where 12,100 fit. No checkpoint fit afterwards.

**Cause.** A checkpoint lowered the reservation before it allocated its files, and restored it only after
it had removed the old ones. In both windows that space seemed free, and writes took it.

**Fix.** During a checkpoint, writes get no more space than they had at its start. Restoring the
reservation before the removal was rejected: it would refuse writes on any disk with less than two
checkpoints of free space.

**Cost.** Space that is freed during a checkpoint admits writes only after it.

**Test.** `give_writes_none_of_the_space_that_a_checkpoint_is_about_to_use` in `crates/log`.
