# Bug 65: a primary with a slow, full or frozen disk kept leading

**Known** at commit 5ac28ac, and confirmed by an independent check: with 3 s for each fsync of the primary, every
write took 3 s although two healthy voters ran.

**Cause.** A write needs the primary's own fsync, and no rule gave up the leadership for it.

**Fix** (`disk_health.rs`, from commit 7eba2d3). No limit on the fsync time fits all disks, so the leader asks what a handover
would gain: whether the other voters alone would have committed by now. Every 50 ms it adds a tick to a score if a write quorum
of them has fsynced an entry that it still lacks 10 ms later, and subtracts one if writes flow without that. At 1.5 s it hands
over. A full disk feeds the same score, if such a quorum has space.

Leading can itself be what slows a disk, and the role would then circle. A voter that left for slowness is not chosen for that
reason for 30 s, doubling up to an hour.

**Cost.** A write that is stuck on that disk gets `TIMEOUT`. Each voter calls `statvfs` 20 times a second.

**Test.** `simulation/disk_scenarios.rs`. The random faults also slow, freeze and fill disks.
