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

**The second fix** took up three of the cases that this had left.

- *Further pauses.* A resumed pipeline now lasts for 0.9 s without a piece, and its refusals are withheld for that long. A client that waits for its replies therefore looks silent, and is closed after one refused batch. The first attempt only lengthened the timeout. The refusals were sent before the connection began to withhold, so such a client got errors for 3 s.
- *A pause across a shutdown.* The drain waits for it, within its 3 s.
- *A slow pipeline.* One that has sent an unversioned `HINCRBY` or `HINCRBYFLOAT` 1.5 s ago is read up to 27/32 of the budget, once. Other writes converge when they are repeated, so a bulk load keeps its share of 3/8. An independent tester (a model) found that a pipeline above the budget was then not read at all until the excess had been executed, so redis-py timed out and repeated its increment. It now keeps the minimum rate meanwhile.

**A regression of that rule** was found by another independent tester (a model). Each connection kept 2 MiB/s for as long as the budget was low. 24 streaming loaders exceeded the rate of execution, so after one stall they held 27/32 of the budget until the load ended, and another client's large request got `OOM`. Such a connection now reads at most one byte for every two that it executes, so the excess shrinks for any number of connections, at half the rate of execution or more. A time limit would have brought the resend back for a slow pipeline, and small replies do not show whether a client reads them. The test is `read_half_of_the_executed_bytes_after_a_stall_has_filled_the_budget`.

**What no server can fix.** A node sees bytes and their times. It does not see whether the client has read a reply, because the client's kernel acknowledges that either way.

1. *A longer pause.* For any time T, a pipeline that pauses for T sends the same bytes at the same times as two pipelines that are T apart. A Sentinel client leaves a former primary only after a close or `READONLY`, and resends its pipeline after either. So a node that ever moves the second client makes the first one resend, for some T. A process that ever exits does the same. The constants only select T.
2. *A pipeline that goes on.* The same holds for one that outlasts the drain, and an endless stream.
3. *A pipeline above the budget.* Its first writes are applied before its size is known. The node must then store the rest, or stop reading, and the client's timeout can be arbitrarily short.
4. *A commit that outlasts the client's timeout.* The resend has the bytes of a new request.

**A pause of 300 to 350 ms** ends within the 50 ms after a handover has released its replies, and was taken for a new pipeline. An independent tester (a model) showed increments that were applied twice. Every client that writes batches in a loop sends exactly then, so any other time of release only moves the window. The exemption now applies only to a pipeline without an unversioned `HINCRBY` or `HINCRBYFLOAT`, before or after a pause. A loop of large batches with increments therefore gets one batch of `NOREPLICAS` at each planned failover. Other writes converge when they are repeated, so a bulk load keeps its silent resend unless its connection has incremented since it was last idle for 5 s, and such a pause still repeats its writes: `provoke_no_resend_of_other_writes_after_any_pause` is expected to fail.

**A stream with one increment** still fills the budget once. It differs from a pipeline that is sent whole only in that its client reads, and the client's kernel acknowledges megabytes of unread replies. `test_read_a_stream_with_one_increment_within_half_of_the_budget` is expected to fail.

**Cost.** One new pipeline within 5 s of one above 6 KB, across a failover, can get `NOREPLICAS` after 0.9 s, where the client used to resend it silently. A shutdown takes up to 3 s longer within 5 s of such a pipeline. A stalled pipeline, or once a stream of increments, can fill the budget, and be evicted by a large request of another client. With a budget of 256 MB, such a stream ran at under half its rate for 7 s.

**Tests.** Those of pauses and of the budget at the end of `tests/server/test_pipeline_safety.py`, and `crates/server/src/connection/machine/tests`, whose simulation again has three pauses of 0.7 s. `tests/known_issues/test_resent_pipelines.py` has cases 1, 2 and 4. A socket test whose client the machine has paused beyond the documented limit starts again on new nodes, and fails after 20 such attempts.
