# A primary that redid its log reported the lineage of its checkpoint

**Found by** an independent check of consensus, in the fixes for restores and forced failovers.

**How it showed.** A forced or restored primary restarted before its next checkpoint. During its redo, a
node of the old history served abandoned writes as current, or replaced its files without keeping them.

**Cause.** The primary answered polls with its store's lineage, from before the force or the restore, and
with the commit index of its new log. To the other node that was its own history.

**Fix.** A leader shows no history until it has applied every entry from before its leadership
(`Lifecycle::may_report_history`). Waiting for its own first record was rejected: that also needs the
verification and, after damage, a rebuild of the graph, during which replicas can already follow.

**Cost.** After a primary's restart, replicas reconnect only once it has redone its log.

**Test.** `never_start_to_serve_an_abandoned_history_while_the_forced_primary_redoes_its_log` in
`crates/consensus/src/simulation/lifecycle_scenarios.rs`.
