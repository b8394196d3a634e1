# Bug 8: a restored cluster kept the original's lineage

**Found by** two independent checks (operator and leads).

**How it showed.** A replica of the original cluster followed a restored node at one of its seed addresses, and was erased
by a `FAILOVER FORCE` in the restored cluster.

**Cause.** A restore was a new cluster for consensus, but read replicas compare lineages, and the lineage came with the backup.

**Fix.** The first record of a cluster that was formed on a backup restarts the lineage, with the consensus cluster id as
its first nonce. That makes the step idempotent: every voter stores the id with its promise, and whichever leads first
performs it. Until then the leader answers no poll, as after a forced failover, so no replica copies the old lineage.
`FAILOVER FORCE` on a backup starts a new cluster too. A directory that has only moved keeps its lineage and its replicas.

**Cost.** A node that is seeded with a copy of the backup can follow the restored cluster only if it takes part in its
first formation. Otherwise it must start empty, as the manual always said.

**Test.** `test_keep_a_replica_of_the_original_from_a_restored_cluster` in `tests/failover/test_identity.py`.
