# A write that had timed out overwrote its client's later write

Found by an independent check, of clients and connectors.

**How it showed.** redis-py at its defaults set a field to `reserved`, then to `sold`. Both calls succeeded, and a second later the field was `reserved` for good.
It took a write queue that was full for over 5 s, or a primary that was paused for 6.5 s. During a bulk load up to 14 of 40 clients then lost their last acknowledged value, and a single client with a 300 KB document did every time.

**Cause.** The client timed out, closed its connection and sent the write again on another. The first copy was still waiting for the queue. The fix of
[bug 29](29-closed-connection-writes.md) gave a closed socket 100 ms to answer with a reset, but a socket resets only if it gets data, and this one was owed no other reply.
Those 100 ms were also the time in which the later write overtook it.

**Fix** (`server/src/connection/write_order.rs`). The node no longer guesses whether a client has timed out or half-closed. It looks for the harm instead. It remembers which connection
last submitted a write to each of the last 28,000 to 56,000 keys. A late write of a connection whose input has ended gets an error if another connection has written one of its keys since
its client could have given up: 80 ms after its pipeline arrived. The check and the submission share one lock, so the old write either precedes the later one or sees it. The arrival time is the kernel's (`TCP_INFO`), which holds across a pause of the process.
The probe for a reset and its 100 ms are gone. Behind HAProxy with TLS, 11 of 1,595 timeouts still overwrote, and none of 2,112 after two changes:
the check first lets the event loop refresh the socket's readiness, and input that is read while the node accepts no writes counts as very late.

**What failed.** Two fixes tried to tell a timeout from a half-close, and an independent check broke each within half an hour.

| Attempt | How it broke |
|---|---|
| A reset decides if there is a reply to send; otherwise 80 ms of silence before the close | HAProxy acknowledges replies to a closed client. asyncio ends TLS and sends no FIN. The close waits behind a request of 130 KB. A `+QUEUED` ends the silence. |
| 80 ms between the last request and the close decide, with special cases for TLS and for input that is read late | ioredis sends until its timeout, so there is no such gap. The TLS alert hides the age of the request. And `nc -N` and `socat` lost writes without any fault, which the release had applied. |

A fourth check found four faults in the first form of the check for conflicts. It yielded for every conflicting write, which made pipelines on a shared key 20 times slower; it now does so every 5 ms.
It counted idle time as waiting, so clients that closed at once lost writes to shared keys. It missed a timeout in the last 80 ms of a pause; a timer now detects pauses. And it did not read ahead while a
bulk load held the client budget. One refusal also refused the rest of the pipeline, which cost two parallel imports with one shared counter 80% of their rows.

A fifth found that a request which arrives with the end of a TLS handshake had no arrival time, because the socket was never readable for it. Any earlier write to its key then counted as a conflict,
and 2 to 6 of 50 clients that closed at once behind HAProxy got the error. The time is now also taken after such a read.

A sixth, of recorded histories, found three more. A proxy that adds TLS holds the request until a paused node finishes the handshake, so the timed-out write looked new, and overwrote the later one. The handshake's duration now counts toward the age of the first
input. With half of the client budget in use the node read nothing ahead, and so missed the end of TLS; under TLS it now does until 80% are. And directly after a pause all input counted as late, so one client's successive `nc -N` writes refused each other. No input is now older than its connection, whose age the kernel reports.

Its random test, which pauses a TLS primary every 60 to 200 ms, also lost 18 later writes in 11,400 timeouts: a pause fell inside the check for the end of the input. A check that took over 40 ms is now repeated, at most twice.
That left 1 loss in 11,600, whose cause is unknown. Two directed scripts failed to place a pause inside the check, so this part has no regression test.

A seventh saw 1 such loss in 4,557, and three regressions. Idle time before the first byte counted as handshake, so `slow_producer | nc -N` was refused; so was every TLS client at a round trip of 100 ms. Only a TLS handshake that the
node itself has delayed counts now, from its first byte. And reading 32 KiB ahead at any budget evicted a quarter of 1,200 plain clients; that gave way to the limit of 80%. Only the check's scripts show these last two.
The price of the first change: behind an overloaded HAProxy that adds TLS, 8% of the timeouts on new connections still overwrite, against 2 to 6% with the whole handshake counted, and 20% before either. Such a delay looks like a round trip.
So does a timeout below the proxy's round trip, as an eighth showed. `test_refuse_an_overtaken_write_whose_tls_handshake_the_proxy_delayed` is expected to fail.

Dropping every write of an ended connection after any wait was rejected: a half-closed client would lose its writes whenever the queue is full. So was a byte of
urgent data as a probe, which some proxies move into the stream.

**What remains.** The node cannot see a close that a partition hides, or that lies behind more input than it reads ahead. It exempts the first 80 ms, or two
concurrent `echo HINCRBY … | nc -N` would refuse each other. A client that half-closes at once and times out later sends no further packet, so it looks exactly like one that
still waits. Its write is applied: refusing both would fail programs that work with 0.2.0. The node forgets a key after 28,000 others.
`test_keep_a_write_that_overtook_a_delayed_one_of_its_client` and the test after it in `tests/known_issues/test_resent_pipelines.py` are expected to fail.

**Cost.** A hash and a lock for each write, about 4 MiB on a primary, and there one system call for each pipeline. Each new connection takes one too. A half-closed client that shares keys with other writers can get errors for those keys, unless its input ends within 80 ms.

**Test.** `tests/server/test_timed_out_clients.py`. Its `test_refuse_only_the_overtaken_write_of_a_pipeline` also shows what a half-closed client can lose.
