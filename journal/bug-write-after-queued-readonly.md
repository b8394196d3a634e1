# A pipeline that got `READONLY` had a later write applied

Found by an independent tester (a model), whose part was the operator's tools.

**How it showed.** A paused primary received two increments with a `WAIT` between them, was deposed, and led again before the `WAIT` ended. On 79 of 480 connections the first
got `READONLY` and the second was applied. A client that resends the pipeline applies it twice.

**Cause.** The rule of [bug 26](bug-26-loading-repeats-pipeline.md) saw only a refusal at submission, not that of a write that had been queued.

**Fix.** The connection also records a refusal when it encodes the result. It has no cost.

**Test.** `test_apply_nothing_of_pipeline_whose_start_was_refused_in_the_queue` in `tests/server/test_pipeline_safety.py`. Without the fix 4 of 6 attempts failed; in the others the first write got `NOREPLICAS`.
