# Bug 33: a planned failover made Node.js clients apply writes twice

Found by an independent tester (a model): clients and connectors.

**How it showed.** ioredis resent an acknowledged write whose reply a reset had discarded. node-redis resent a whole pipeline whose second write got `READONLY`.

**Cause.** A closing connection discarded input for only 100 ms, and the handover could fall between any two writes.

**Fix.** RESP does not mark pipelines, so the node tracks bursts: from a write until the connection has neither input nor pending writes (`connection/burst.rs`). A handover holds back new bursts and waits up to 2 s for those in progress (`write_gate.rs`). Each reads until its client is quiet for 20 ms, sending nothing, because a client that multiplexes never pauses while it gets replies. A burst that outlasts the 2 s gets `NOREPLICAS` for its remaining writes, which no client resends. A demotion or a shutdown closes a connection only between bursts, and discards input until 60 s, or 2 s at a shutdown, after the last acknowledgement.

The first version also waited those 20 ms for a burst whose only write had been refused. The client's next writes then got `READONLY` too; the existing Sentinel tests caught it.

What remains: a client that pauses inside one pipeline for longer than its writes take to commit has two bursts, and a handover can fall between them.

**Cost.** A planned failover under writes takes 20 ms to 2 s longer. A shutdown takes up to 2 s longer if a client that has just written keeps its socket open.

**Test.** `test_finish_received_pipeline_before_planned_failover`, `test_refuse_rest_of_split_pipeline_without_provoking_a_resend` and `test_deliver_acknowledgement_to_client_that_sends_before_it_reads` in `tests/server/test_pipeline_safety.py`.
