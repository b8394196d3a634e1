# Bug 11: a missing state or a copied directory gave a second primary

**Found by** two independent testers (models), leads and operator parts.

**How it showed.** The first node of a grown cluster lost `consensus.state` and led alone. A copy of a promoted primary's
directory led although it was started with `--replica-of`.

**Cause.** As for [bug 7](bug-07-backup-in-used-directory.md). In addition, a special case kept a promoted node a primary
when its address changed, and a copy cannot be told from a move.

**Fix.** A missing state beside `lock` is damage, and is recreated from the log.

The special case was first deleted. A tester then showed that a recreated container needs it: a promoted primary gets a new
address and its old flags. It now applies only if `--replica-of` is unchanged and no primary answers at the old address.
A copy that starts with unchanged flags while the original is down is still taken for a move.

**Tests.** `test_rejoin_as_the_first_node_of_a_grown_cluster` and `test_start_a_copy_of_a_promoted_primary_as_a_replica`
in `tests/failover/test_identity.py`.
