# Bug 33: a planned failover made Node.js clients apply writes twice

Found by an independent check: clients and connectors.

**How it showed.** ioredis resent an acknowledged write whose reply a reset had discarded. node-redis resent a whole pipeline whose second write got `READONLY`.

**Cause.** A closing connection discarded input for only 100 ms, and the handover could fall between any two writes.

**Fix.** RESP does not mark pipelines, so the node tracks bursts: from a write until the connection has neither input nor pending writes (`connection/burst.rs`). A handover holds back new bursts and waits up to 4 s for those in progress (`write_gate.rs`). Each reads until its client is quiet for 20 ms, sending nothing, because a client that multiplexes never pauses while it gets replies. A burst that outlasts that gets `NOREPLICAS` for its remaining writes, which no client resends. A demotion or a shutdown closes a connection only between bursts, and discards input until 60 s, or 2 s at a shutdown, after the last acknowledgement.

The first version also waited those 20 ms for a burst whose only write had been refused. The client's next writes then got `READONLY` too; the existing Sentinel tests caught it.

An independent check of the fix split node-redis's 16 MB pipelines in 7 of 45 failovers and 8 of 10 shutdowns: on a busy machine the client paused for over 20 ms, and a shutdown cut any input after 100 ms. Longer times for every client would give a client that streams small writes seconds of errors at each failover. So only pieces, 6,000 bytes or more of several requests at once, keep a burst open for 300 ms, and are read for 1.5 s before a handover and 3 s before a close (`test_keep_pipeline_that_pauses_whole_across_a_handover`).

A third check split a pipeline at a shutdown with one TCP retransmission, and on a 400 kbit/s link, because less than 6,000 bytes arrived at a time. Now a request that arrives together with the start of the next is a piece too, and a burst that has had a piece is complete only after 300 ms of silence. Counting one large request as a piece was tried and undone: the next check showed that single writes of 1,536 dimensions then formed an endless pipeline, and failed for 5 s at each failover; that depends on the client's timing, so the suite has no test for it. A pause exactly between two requests cannot be told from two pipelines.

The wait was 2 s at first, which those pipelines outlasted in 1 to 3 of 15 failovers at a load average of 200.

What remains: a client that pauses inside one pipeline for over 300 ms has two bursts, and a handover can fall between them. And node-redis drops its connection on `+switch-master`, so it can resend a pipeline that outlasts the 4 s before it has read the refusals.

**Cost.** A planned failover under writes takes 20 ms longer, and up to 4 s with large pipelines. A shutdown takes up to 2 s longer if a client that has just written keeps its socket open.

**Test.** `test_finish_received_pipeline_before_planned_failover`, `test_refuse_rest_of_split_pipeline_without_provoking_a_resend` and `test_deliver_acknowledgement_to_client_that_sends_before_it_reads` in `tests/server/test_pipeline_safety.py`.
