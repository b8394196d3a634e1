# A write that had timed out overwrote its client's later write

Found by an independent tester (a model), whose part was clients and connectors.

**How it showed.** redis-py at its defaults set a field to `reserved`, then to `sold`. Both calls succeeded, and a second later the field was `reserved` for good.
It took a write queue that was full for over 5 s, or a primary that was paused for 6.5 s. During a bulk load up to 14 of 40 clients then lost their last acknowledged value, and a single client with a 300 KB document did every time.

**Cause.** The client timed out, closed its connection and sent the write again on another. The first copy was still waiting for the queue. The fix of
[bug 29](bug-29-closed-connection-writes.md) gave a closed socket 100 ms to answer with a reset, but a socket resets only if it gets data, and this one was owed no other reply.
Those 100 ms were also the time in which the later write overtook it.

**Fix.** Before each write the node asks the kernel (`TCP_INFO`) whether the input has ended, and how long the connection had been silent by then. A client that half-closes does so right
after its last request. One that times out has waited first. If the node has a reply to send, a reset decides. If it has none, 80 ms of silence before the close do.
The kernel's times hold across a pause of the process, which the node's own would not.

Dropping every write of an ended connection after any wait was rejected: a half-closed client would lose its replies whenever the queue is full. So was a byte of
urgent data as a probe, which some proxies move into the stream.

**What remains.** The node cannot see a close that a partition hides, or that lies behind more input than it may read ahead, and takes a timeout of under 80 ms for a half-close.
`test_keep_a_write_that_overtook_a_delayed_one_of_its_client` in `tests/known_issues/test_resent_pipelines.py` is expected to fail.

**Cost.** One system call for each write. A client that half-closes long after its request, while the node has not started it, gets a close in place of its reply.

**Test.** `test_start_no_write_of_client_that_timed_out_during_a_pause` in `tests/server/test_pipeline_safety.py`. The two tests after it guard half-closed clients.
