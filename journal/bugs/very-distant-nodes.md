# Bug 89: a round trip of over 1.2 s left no primary

**Found** while fixing [distant voters](distant-voters.md).

**How it showed.** With 2.5 s between the voters no write was accepted, and a read replica at 3.2 s never served.

**Cause.** The timeouts scale with the measured round trip, but the measurement needs a connection, and its handshake had fixed timeouts.

**Options.**

- Longer fixed timeouts slow down every reaction to a silent node, including a force.
- Doubling them after each failure delays the reconnection after a partition, because TCP backs off inside a long attempt.
- Chosen (`transport/src/distant_peers.rs`): a dial still fails after 3 s, but one for each address goes on waiting in the background. If the answer comes, later dials get that much more time. A complete handshake replaces the value by its shorter round trip, so a pause of the other node does not last.

The acceptor cannot know the distance, and allows 5 s more for each round trip after a valid preamble. Calls between voters and the replies of a transfer get the connection's round trip on top of their timeouts.

**Cost.** An unauthenticated peer holds one of the 256 handshakes for longer, unless a new one evicts it. Beyond 1.5 s, the first dial of an address fails.

**What remains.** The limit is 5 s. When a link jumps from 0 to 2.5 s, writes resume after about 60 s: 24 s to connect and measure, then an election and its commits.

**Tests.** The last two of `tests/failover/test_distant_voters.py`. As expected failures they had allowed 40 s and 12 s. The latter is less than the four round trips of a handshake and a poll. They then allowed 240 s, which an independent review lowered to 120 s for the voters, and to 58 s and 77 s for the replica. In 20 runs under load they took 52 to 66 s, 39 s and 55 s. So the voters still miss the former 40 s; no document promises a time.
