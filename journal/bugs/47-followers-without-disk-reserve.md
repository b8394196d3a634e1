# Followers and replicas kept no disk reserve

**Found by** an independent check of the operator's tools.

**How it showed.** Both followers had a backup on their disks, and filled them before the primary did.
Every write then got `NOREPLICAS`, `FLUSHALL` included. A replica with a smaller disk stayed behind for
good, even after `FLUSHALL`.

**Cause.** Only the primary's free space decided admission. A full log could not store the deletes that
would have let a checkpoint purge it.

**Fix.** Each node reports whether it has reached its reserve. The primary accepts only deletes unless a
majority of the voters has space. Refusing as soon as one voter is low was rejected: a minority's disk
would stop all writes.

A read replica cannot slow the primary. When its log has failed on a full disk for 5 s, it asks for a
snapshot, and replaces its files only if that fits in their place with the reserve. Dropping the
checkpoint and serving from memory alone was rejected: it gives up a copy without a replacement.

A voter in the minority can still fill its disk. The first fix left it out of the group until a restart,
as another independent check showed. It now recovers like a read replica. A voter may give up
its log only once a quorum has committed without it, and it cannot ask for that verdict with a failed
log. So it follows once a primary has reported a commit beyond the end of that log.

**Cost.** One `statvfs` call every 50 ms, and one manifest every 5 s for a full replica.

**Tests.** `test_keep_the_reserve_of_a_follower_that_the_quorum_needs` and
`test_sync_a_replica_again_once_the_data_fit_its_disk` and its twin for a voter, in `tests/storage/test_full_disk.py`.
