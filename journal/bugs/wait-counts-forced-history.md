# `WAIT` counted nodes of a forced history

**Found by** an independent check, in [the first fix of `WAIT`](wait-confirms-abandoned-write.md).

**How it showed.** A primary that `FAILOVER FORCE` had superseded restarted, and had not yet heard of that. `WAIT` counted a node that never had the write.

**Cause.** While it started, the node polled the forced primary, which was one of its seeds, and got that primary's list of nodes. A new primary
lists the nodes that it knew before for up to 3 s. Their positions were those of the forced history, and so above that of any write.
The first fix had covered two cases in which a position belongs to another history, and this was a third.

**Fix.** A position no longer stands for a write. Each status has a `HistoryPoint`: the nonce of the node's latest leadership, and its position.
`WAIT` counts a node only if the lineage of the write has that leadership, and both the node's position and the end of that leadership
are at or above the write. This replaces the rule that counted nobody without a primary.

**Rejected.** Dropping the inherited statuses from the count. A replica's report is registered before the replica has checked the primary's reply,
so by the code a replica that is ahead of a primary with an old disk would have counted too.

**What `WAIT` does not promise.** Nodes that still follow a superseded primary do apply its writes, and count. Those writes are
[abandoned](14-abandoned-writes.md) all the same.

**Cost.** Up to 21 bytes in each status. After a failover, a former primary counts a node of the next leadership only once it has applied that leadership too.

**Tests.** `test_count_no_node_of_a_forced_history_on_a_restarted_primary` in `tests/failover/test_forced_histories.py`, and
`find_a_record_only_in_states_of_its_history` in `crates/model/src/lineage.rs`. The first version of the former passed without the fix:
a list omits other primaries, so the forced history needs a replica.
