# Stock clients resent a paused or a large pipeline

**Found by** an independent tester (a model): consensus. Both were expected failures until 8a2d7a57 moved them to the fault model.

**How it showed.** A pipeline that paused for 0.5 s across a `FAILOVER` got `READONLY` or a close for its rest. One of 56 MiB, behind a waiting request, could not be sent to a node with 64 MB of client memory. Clients then resend the writes that were applied.

**Cause.** A pause of 300 ms ended a pipeline, although the process lived on and could answer. Input was read ahead only up to 3/8 of the budget.

**Fix.** A pipeline of pieces is only paused for 5 s after an applied write. The handover does not wait for it, but its connection stays open, and its rest gets `NOREPLICAS`. A pipeline that writes, and whose request has waited for 1.5 s, is read up to 27/32 of the budget.

A complete pipeline looks like a paused one, so two kinds of client are exempt. ioredis resends no answered command. And a client that was silent while the handover withheld its replies, and sends within 50 ms of them, has waited for them. Withholding the replies for seconds would be more exact, and would make clients with short timeouts resend.

**What failed.** An independent tester (a model: the router) broke the first version in three ways.

- Any piece renewed the pause, so a client that read in batches stayed on a cut-off former primary, and read stale data without a limit.
- For the same reason, a client that wrote a batch each second got errors for 4 s after a planned failover. Now only an applied write allows another pause. A second tester (a model) showed that its 5 s must count from the last piece, and not from that write.
- Every pipeline that stayed behind for 1 s was read that far. A streaming load then held 84% of the budget, and another client's large reply evicted it. A client that streams and one that sends all before it reads look alike, so this was undone for pipelines that advance.

**What remains.** A pause across a shutdown, of over 5 s, a second one, or one that ends within those 50 ms. A pipeline above a third of the budget that advances too slowly for a client with one timeout for all of it, or a stalled one above 27/32.

**Cost.** One new pipeline within 5 s of one above 6 KB, across a failover, can get `NOREPLICAS`, where the client used to resend it silently. A stalled pipeline can fill the budget, and be evicted by a large request of another client.

**Tests.** `test_send_no_readonly_to_a_pipeline_that_pauses_across_a_failover` and `test_read_a_pipeline_within_the_budget_before_the_timeout_of_its_client` in `tests/server/test_pipeline_safety.py`; `crates/server/src/connection/machine/tests`. `tests/known_issues/test_resent_pipelines.py` has cases that remain.
