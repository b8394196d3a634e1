# Stock clients resent a paused or a large pipeline

**Found by** an independent tester (a model): consensus. Both were expected failures until 8a2d7a57 moved them to the fault model.

**How it showed.** A pipeline that paused for 0.5 s across a `FAILOVER` got `READONLY` or a close for its rest. One of 56 MiB, behind a waiting request, could not be sent to a node with 64 MB of client memory. Clients then resend the writes that were applied.

**Cause.** A pause of 300 ms ended a pipeline, although the process lived on and could answer. Input was read ahead only up to 3/8 of the budget.

**Fix.** A pipeline of pieces that has applied a write is only paused for 5 s. The handover does not wait for it, but its connection stays open, and further input gets `NOREPLICAS`. A pipeline that writes and stays behind for 1 s is read up to 27/32 of the budget, until it is 5 s old.

A complete pipeline looks like a paused one. Without an exception, every client with concurrent vector writes would get errors at a planned failover. So a client that was silent while the handover withheld its replies, and sends within 50 ms of them, begins a new pipeline. Withholding the replies for seconds would be more exact, and would make clients with short timeouts resend. Reading ahead without an end would let a streaming client keep the budget full.

**What remains.** A pause across a shutdown, of over 5 s, or that ends within those 50 ms; and a pipeline above 27/32 of the budget plus the socket buffers.

**Cost.** A client that sends a new pipeline within 5 s of one above 6 KB, across a failover, gets `NOREPLICAS` for up to 3 s, where it used to resend silently. A streaming client fills the budget once, during which large requests of others can wait or evict it.

**Tests.** `test_send_no_readonly_to_a_pipeline_that_pauses_across_a_failover` and `test_read_a_pipeline_within_the_budget_before_the_timeout_of_its_client` in `tests/server/test_pipeline_safety.py`; `crates/server/src/connection/machine/tests`. `tests/known_issues/test_resent_pipelines.py` has two cases that no server can avoid.
