# A lone primary went on with an old disk although its replica had reached it

**Found by** a second look at the README's known issues.

**How it showed.** A lone primary started on an old copy of its directory. Its replica saw that the primary had lost writes, and polled
it ten times a second, but the primary served the old data and acknowledged writes until an operator read the replica's `detail`.

**Cause.** Only the replica compared the two histories, and it told nobody. Claims by read replicas had been
[rejected](10-second-cluster.md) because of replicas of a former cluster. That reason does not cover a replica of the same cluster.

**Fix.** The replica sends a claim over the connection on which it saw the divergence, and the primary is fenced like a mistaken
first voter. `FAILOVER FORCE` on either node ends that, and the other keeps its writes in `abandoned/`. A claim counts only if:

| Condition | Otherwise |
|---|---|
| The cluster ids are equal, and no forced leadership follows the fork | A restore or a forced failover is deliberate |
| It names the primary's current leadership | It could arrive after the operator has forced that primary |
| The replica's last commit names the primary's address as a voter | The replica of a copy, such as a staging system, would stop the original |
| The primary is the only voter | Among several voters, one old disk never leads |

The lineages decide, and not the logs as between voters: the primary may have purged the entry at which the logs differ.

**What remains.**

- Until the replica arrives, the primary sees only a restart. Waiting for former replicas would block every restart after a scale-in.
- An empty disk starts a new cluster. A replica's claim would then equal that of one that is left over after a deliberate reset, and
  stopping the primary for that would refuse an ordinary start. A first voter has other voters to tell the two apart.

**Cost.** A deliberate rollback by a copy of the directory needs `FAILOVER FORCE` if a replica still has its data, even one that returns much later.
Before, each such replica had to be emptied. A restore from a `BACKUP` is not affected.

**Tests.** `tests/failover/test_old_lone_primary.py`. `tests/known_issues/test_ambiguous_directories.py` has an expected failure for each remaining case.

**A replica without a store.** CI showed a gap in this fix: a replica with a damaged manifest that restarted after the fencing had an empty
`detail`. It compared the primary's cluster id with that of its store, and had none. It now uses the history of its directory.
`test_keep_the_files_from_a_primary_that_lacks_their_writes` waits for the fencing before the restart, and so fails every time without that.
