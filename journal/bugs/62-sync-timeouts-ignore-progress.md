# Bug 62: a sync over a slow or long link never ended

**Found by** an independent check that tested syncs, and earlier.

**How it showed.** A 47 MB manifest at 100 Mbit/s, a 60 MiB document at 20 Mbit/s and a round trip of 600 ms each kept a replica
from serving for good.

**Cause and fix.** Fixed timeouts stood around work that grows with the data or the link:

| Timeout | Now |
|---|---|
| 3 s to send the manifest on each chunk connection, 15 s to send it to a member | It is [sent once](46-sync-kills-donor.md), and a send fails only if no byte is accepted for that long |
| 3 s for the origin to build a manifest | It sends a heartbeat each second, also while it waits to send a large document |
| 20 s without a complete chunk | 20 s without a byte or heartbeat |
| 60 s for a rebuilt node to reach the fetched links | 60 s without applying an entry |
| 3 s for a whole handshake, which has four or five round trips | 3 s for each round trip |
| 1.2 s for a poll, 1.5 s for the stream and 1 s for a holder | Each plus the round trip that the handshake took |
| A node served once its lag was within 500 ms, but a lag sample is at least one round trip old | 500 ms plus the shortest round trip to the primary |

**What remains.** A handshake needs a round trip under 3 s, and `/ready` one under half of `--ready-max-lag-ms`. Voters [need one under 1.2 s](distant-voters.md).

**Tests.** `count_the_bytes_of_an_incomplete_document_as_progress` and `send_no_graph_header_to_a_donor` in
`crates/transfer/tests/transfer/large_data.rs`, and `tests/test_distant_replica.py`.
