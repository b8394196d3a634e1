# Bug 66: searches of disconnected clients kept the pool busy

Known from an earlier round.

**How it showed.** After 8 clients had timed out and retried for 5 s, the next search waited for over 20 s.

**Cause.** A read waited for its turn on the pool without looking at its socket.

**Fix.** That wait ends, within 500 ms, once the client has closed. The next search took 0.5 s. A read that has begun checks a flag between its steps, which is set when its connection stops waiting for it. The node cannot tell a closed connection from a half-closed one without writing to it, so it cancels after 250 ms only if the pool is full, and otherwise after 5 s. An independent check found that a filter of 1,000 phrases still ran for minutes, because the flag was checked only between segments. The filter index now reads as empty once it is set.

**Cost.** A half-closed client whose read waits over 500 ms for the pool, or runs for longer than those times, gets no reply.

**Test.** `test_drop_queued_reads_of_clients_that_left` in `tests/server/test_pipeline_safety.py`, and `tests/server/test_cancelled_reads.py`.
