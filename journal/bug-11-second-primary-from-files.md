# Bug 11: a missing state or a copied directory gave a second primary

**Found by** two independent testers (models), leads and operator parts.

**How it showed.** The first node of a grown cluster lost `consensus.state` and led alone. A copy of a promoted primary's
directory led although it was started with `--replica-of`.

**Cause.** As for [bug 7](bug-07-backup-in-used-directory.md). In addition, a special case kept a promoted node a primary
when its address changed, and a copy cannot be told from a move.

**Fix.** A missing state beside `lock` is damage, and is recreated from the log. The special case is deleted.

**Cost.** A promoted primary that moves to another address must start without `--replica-of`.

**Tests.** `test_rejoin_as_the_first_node_of_a_grown_cluster` and `test_start_a_copy_of_a_promoted_primary_as_a_replica`
in `tests/failover/test_identity.py`.
