# Addresses that lead elsewhere, and links with a long round trip

## A kept connection outlives its DNS record

Two of three voters restarted, one at the other's old IP address, while DNS was stale for 3 s. The
surviving voter dialed the name, reached the wrong node, and kept that connection. Every probe was
answered, by the wrong node, so nothing ever failed and writes stopped until a restart.

| Option | Result |
|---|---|
| Drop the probe channel when the reply names another address | Not built. Raft's channels get only "the session has ended" from a wrong node and would stay too. A replica whose upstream address leads to itself streams from itself for good, which a test confirmed. |
| Limit the age of connections | Not built: it interrupts healthy streams and still stalls until the limit. |
| The acceptor sends its advertised address in the handshake | Chosen. One check covers all services and adds no round trip. Only the search for the primary skips it, because a seed may be an alias or a load balancer. |

## A wildcard bind

`--bind 0.0.0.0` on a lone primary announced `0.0.0.0`, so a replica dialed itself. Refusing to start
would break the container image's default command. Answering each peer with the address that it
dialed would give a node several identities, and membership is keyed by address. So the node announces
the address of the interface with the default route, or of its only interface, and refuses otherwise.

## Round trips inside fixed timeouts

With TLS a new connection takes five round trips before its first request: 900 ms with the reply, at
150 ms each. Four places assumed less.

- `VOTER ADD` and `FAILOVER FORCE` closed their channels and probed once, within 600 ms. The first always
  failed, and the second took running voters for lost. Their handshake no longer counts. Periodic probes
  keep the short timeout, since their handshake goes on in the background, and a longer one would let a
  paused voter delay each recovery step.
- Behind that was a second fault. Raft refused the join's second membership entry, the leader finished
  the change by itself, and `VOTER ADD` waited 60 s for a request that had already failed. It now watches
  the committed membership.
- A follower gave its upstream and the snapshot's origin 300 ms each, and synced again if the primary had
  purged the entries. It now tries them without that limit first. This one was found by reading.
- openraft asks for a new client for each vote request, and so for a new connection. The guess was that no
  election could finish. That was wrong: late replies still count. But a standing connection between each
  pair of voters, which also carries the heartbeats, shortens the outage:

| Round trip, with TLS | `kill -9` of the primary to the next write, three runs: before | After |
|---|---|---|
| 150 ms | 5.3, 5.1, 5.1 s | 3.7, 3.4, 3.6 s |
| 250 ms | 8.0, 8.0, 7.9 s | 5.0, 5.1, 5.1 s |

The delay came from the tests' proxy, on a busy machine. Consensus gives a handshake 2 s, so voters need
a round trip below 400 ms; nothing above 250 ms was run.
