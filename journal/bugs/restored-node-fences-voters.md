# The restart of a read replica stopped all voters of a restored cluster

**Found by** an independent tester (a model), on the operator's tools. It came with [claims across clusters](old-voters-ignore-later-nodes.md), so no release has it.

**How it showed.** The node that had held the backup was removed from the voters, and restarted. All voters were fenced until `FAILOVER FORCE`, although that node had no write that they lacked.

**Cause.** Its checkpoint was still the backup's. Until the redo reached the first record of the new cluster, its lineage was the original's, so it claimed the primary as one of another cluster. The claim carried its log's state, which is of the new cluster. The primary took that for a successor with later writes, and compared no logs.

**Fix.** A node whose state is bound to the primary's cluster sends no such claim, and waits for its redo without advising to empty its directory. A primary also ignores any claim whose committed entries are in its own log.

The same tester found two more effects of that lineage, which 0.4.0 has too. A router that started together with the nodes selected the original cluster for good, and such a voter never rejoined after a loss of its log. A node now writes a checkpoint as soon as the new cluster has begun, and reports no history to routers while it has only the backup's.

**Cost.** One checkpoint after a restore.

**What remains.** A voter that returns with the directory from before `INIT` holds a backup again, and must be emptied.

**Tests.** The last three of `tests/failover/test_restores.py`.
