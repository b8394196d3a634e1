# The manual's rule for `FAILOVER FORCE` selected a node with a shorter log

**Found by** an independent check of the operator's tools.

**How it showed.** The manual said to force the survivor with the highest `position`. After all three voters were killed, both followers reported one position, and
forcing the one that had missed the last write lost its 500 acknowledged keys. After a power loss, a read replica reported a higher position than the voter whose
log had every write, and forcing it lost up to 18.

**Cause.** `position` is what a node has applied. A restarted voter applies its log only up to the recorded commit index, which trails the acknowledged writes, and
a node that is loading has applied less still. Nothing showed the end of the log. The rule also skipped a loading node, whose `local_vector_percent` is 0.

**Fix.** `INFO replication` has `log_rank`: the order by which a formation selects its log, as text of a fixed width. It does not depend on the store. The manual
selects by it and waits for a loading node. `detail` now always says that a node is loading; any other text used to hide that.

An independent check of this fix found two nodes that ranked wrongly, each of which cost 1,000 keys or more. A fenced lone primary with an old disk had the latest term; it now reports zeros. A node
with a full disk reported zeros; it now omits the field, so that the operator waits for it. Its 106 random trials of the procedure lost nothing.

**Rejected, without building them.**

- Refusing the force while a reachable node has a later log. A node probes only voters and seeds, so it would miss a longer read replica, and the manual would need
  the rank anyway. A probe does not show whether its node could be forced, which only the verification decides, so a damaged copy would block the intact one.
  Forcing a lone primary with an old disk is a documented choice. And the manual's released loop, which repeats the command on one node, would never end.
- The last log index, or the position of the last record. A deposed primary's uncommitted entries, or an abandoned history, can be longer than the log with the
  acknowledged writes.
- Raising `position` to the end of the log. Clients compare it with the positions of their writes to know what a read sees.

**What remains.** A replica that follows a lone primary's old disk before the fencing takes its term, and so outranks the current replica. Its log is then of the later history, and may hold new writes of its own. No fix was tried;
it is the expected failure in the tests. The command obeys an operator who selects another node, so a script that still selects by `position` loses the same writes to `abandoned/`.

**Cost.** `INFO replication` decodes two entry headers. It never waits for the disk, and omits the field instead. No format or message has changed.

**Tests.** `tests/failover/test_log_rank.py`. The check's script, selecting by `log_rank`, lost no key in 7 trials. Selecting by `position`, it lost keys in 6 of 7
on the same binary.
