# A voter of a restored or moved group took its primary for another cluster

**Found by** two independent checks (operator and history).

**How it showed.** Three voters were each restored from their own backup. The two with earlier ones never joined, so no write was
accepted. And after all voters had moved, one that was killed while it caught up never rejoined.

**Cause.** Such a group is a new cluster, and the voter's data still named the former one. The backup's lineage differed from the
primary's. The entries that the moved voter had received since the move had the former cluster's id, and passed for its own.

**Fix.** A voter that has agreed to form a cluster from backups treats its own as a prefix of that cluster's history. So the backups must
be of one cluster, and a formation is refused otherwise. The coordinator also tells every participant up to which entry the log
belongs to the former cluster.

A third check found that a moved voter, killed within 50 ms of its first commit, refused its own directory. That commit named only
its old address, which passed for a foreign backup. The check now spares a directory that is known to have moved.

**Cost.** None.

**Tests.** `tests/failover/test_new_group.py`, and the unit test in `identity.rs`.
