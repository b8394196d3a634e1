# A write that had timed out overwrote its client's later write

Found by an independent tester (a model), whose part was clients and connectors.

**How it showed.** redis-py at its defaults set a field to `reserved`, then to `sold`. Both calls succeeded, and a second later the field was `reserved` for good.
It took a write queue that was full for over 5 s, or a primary that was paused for 6.5 s. During a bulk load up to 14 of 40 clients then lost their last acknowledged value, and a single client with a 300 KB document did every time.

**Cause.** The client timed out, closed its connection and sent the write again on another. The first copy was still waiting for the queue. The fix of
[bug 29](bug-29-closed-connection-writes.md) gave a closed socket 100 ms to answer with a reset, but a socket resets only if it gets data, and this one was owed no other reply.
Those 100 ms were also the time in which the later write overtook it.

**Fix** (`server/src/connection/input_end.rs`). A client that half-closes does so right after its last request. One that times out has waited first. The node asks the kernel (`TCP_INFO`)
for the time between the last data and the end of the input, before it sends anything that would be acknowledged. From 80 ms, no further write starts. The kernel's times hold across a pause
of the process, which the node's own would not. A close can also wait behind unsent requests. So if the node reads the first input 80 ms late, it reads the rest before it writes, and
an end of the input then counts as a timeout unless a reply gets no reset.

The first fix let a reset decide whenever the node had a reply to send, and measured the silence in both directions. An independent tester (a model) broke it five ways: HAProxy
acknowledges replies to a closed client; asyncio ends TLS and sends no FIN; the close waits behind a request of 130 KB; the round trip that was added to the 80 ms includes delayed
acknowledgements; and a `+QUEUED` ended the silence.

Dropping every write of an ended connection after any wait was rejected: a half-closed client would lose its replies whenever the queue is full. So was a byte of
urgent data as a probe, which some proxies move into the stream.

**What remains.** The node cannot see a close that a partition hides, or that lies behind more input than it reads ahead. Behind a proxy, it takes a close that waited behind unsent requests for a half-close. It also takes a timeout of under 80 ms for a half-close.
`test_keep_a_write_that_overtook_a_delayed_one_of_its_client` in `tests/known_issues/test_resent_pipelines.py` is expected to fail.

**Cost.** One system call for each write, and on a primary one for each read of a socket. A write that is read 80 ms late waits 20 ms more. A client that half-closes long after its
request, while the node has not started it, gets a close in place of its reply.

**Test.** `tests/server/test_timed_out_clients.py`.
