# Bug 58: a cluster did not restart after a large write, or with many elections in its log

**Found by** an independent check (consensus).

**How it showed.** On disks that read 125 MB/s, three voters never formed a group again after a last write of 46 MB, or
after 700 elections within the retained log.

**Cause.** Each probe read the last entry, record included, within 0.6 s. Each `Prepare` started Raft within 5 s, which
bisects the log for every change of term. A retry began all over.

**Fix** (`cached_log.rs`). Headers are equal from one change of the leader or the membership to the next, so consensus keeps
the two ends of each such run in memory. A voter without a leader loads them before it takes part in anything, under no
timeout. Probes and the start of Raft then read nothing from the disk.

The timeout of `Prepare` also covers two fsyncs, so a voter that takes 3 s for each kept all down. It now doubles each time that it expires.

Rejected: timeouts that restart with each read. Every failed formation would have repeated the reads.

**Tests.** `restart_all_voters_when_each_read_outlasts_a_probe` in `simulation/log_scenarios.rs`, and
`restart_all_voters_when_one_takes_seconds_for_each_fsync` in `simulation/disk_scenarios.rs`.
