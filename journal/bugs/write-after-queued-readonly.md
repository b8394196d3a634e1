# A pipeline that got `READONLY` had a later write applied

Found by an independent check, of the operator's tools.

**How it showed.** A paused primary received two increments with a `WAIT` between them, was deposed, and led again before the `WAIT` ended. On 79 of 480 connections the first
got `READONLY` and the second was applied. A client that resends the pipeline applies it twice.

**Cause.** The rule of [bug 26](26-loading-repeats-pipeline.md) saw only a refusal at submission, not that of a write that had been queued.

**Fix.** The connection also records a refusal when it encodes the result. It has no cost.

**At a takeover.** The next check, of clients, found 44 such pipelines in 56 planned failovers, and redis-py with `retry_on_error=[ReadOnlyError]` applied increments twice. A follower's pipeline thread waits for
queued writes in order to refuse them. If the node became the leader in that wait, the first write woke the thread and was refused, and those queued behind it were applied. The thread now keeps that batch
for the new leadership. None occurred in 100 failovers. `test_refuse_all_or_none_of_a_pipeline_while_the_node_takes_over` shows it.

**Test.** `test_apply_nothing_of_pipeline_whose_start_was_refused_in_the_queue` in `tests/server/test_pipeline_safety.py`. Without the fix 4 of 6 attempts failed; in the others the first write got `NOREPLICAS`.
