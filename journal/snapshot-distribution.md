# Distributing one snapshot to many replicas

## Problem

Eight replicas that each copy from one source need eight times the raw copy time; the target is 1.5.
So replicas must relay, with no set-up, and the origin's link must carry each byte about once.

The known trade-off: a pipelined chain is optimal on equal links but runs at its slowest member's
pace and is awkward to repair, while a mesh adapts and pays in coordination.

## Options

Both share one manifest among concurrent joiners, which makes documents and labels relayable too.

- **Chain.** Each member fetches only from the one that joined before it.
- **Chunk exchange.** Chunk `i` is the share of the member of rank `i mod n`. A member fetches its
  share from serving nodes and everything else from the other members. When its share is done it
  takes chunks that nobody holds, and then any chunk. No node coordinates, so none is needed to
  survive. I first planned a cursor on the origin that hands out each chunk once, and dropped it
  because it dies with the origin and does not extend to several donors.

Both are in commit 194461c (`VECGRAFT_EXPERIMENT_SCHEME`). Eight replicas, 500,000 × 128, links of
500 Mbit/s, 1,000 writes/s, on a loaded machine. Times are multiples of one raw copy (5.3 s).

| Scheme | Slow member | First to serve | Second to last | Last | Origin sent / raw bytes |
|---|---|---|---|---|---|
| Exchange | None | 1.21 | 1.24 | 1.25 | 1.15 |
| Chain | None | 1.14 | 1.56 | 1.61 | 1.10 |
| Exchange | 125 Mbit/s | 1.23, 1.27 | 1.25, 1.29 | 4.65, 4.86 (the slow one) | 1.41, 1.50 |
| Chain | 125 Mbit/s | 1.18 | 14.4 | 14.6 | 2.83 |

I expected the chain to win on equal links. Its first member does, but each hop added 0.35 s, far
more than a chunk's 16 ms. The likely cause is that a relay cannot send while it redoes and verifies,
so its successor waits for the last chunks, and these waits add up. In the exchange they overlap.

The chain's 14.6 overstates its cost. By construction it cannot beat 4.0 behind the slow member. The
origin's 2.83 copies show that members started over, probably because this chain had no way back to
the origin for documents once a predecessor had finished. A fair chain would need that fallback.

## Choice

Chunk exchange: a slow member delays only itself.

| Case | Result |
|---|---|
| 8 × 5M, 2 Gbit/s, 15,000 writes/s | 1.39 and 1.40. It was 1.52 with 16 connections per replica and slower verification. |
| 32 × 1M, 400 Mbit/s, 2,000 writes/s | 1.56 |
| 32 × 1M, 1 Gbit/s, 5,000 writes/s | 2.59, with 33 processes on 16 cores at a load average above 200 |
| Origin killed at 48% of the transfer, three voters | 1.01 times the undisturbed time |
| Origin killed at 18%, before its documents had arrived | 1.07 times |

Documents and labels go in the first 40% of the transfer. That is why the later kill costs nothing,
and it overlaps their CPU cost with the wire time of vectors.

A shared link also carries the stream: the primary sent 29 to 38 MB/s with eight replicas, 12 to 15%
of 2 Gbit/s, which is a third of the distance from 1.0 to 1.4.

## At the full write rate

With packed links and the cheaper load, 8 × 5M at 2 Gbit/s takes 1.28 and 1.30 times one copy.

32 × 1M at 1 Gbit/s and 15,000 writes/s takes 3.3 times on 16 cores. The origin sent two copies, its
FIFO queue overflowed, and the write p50 rose to 3 s. Every replica also applies and logs the whole
stream on the same machine. Halving the link and moving the logs into memory, on 8 cores, gave 4.4, so
the shared disk is not the only cause. I did not separate the cores from the queue. Not tried: letting
the origin send to only a few members at a time.

## 32 members: the scheme or the cores?

Both. To make the links the limit, these runs have 500,000 × 128, 400 Mbit/s and 3,000 writes/s, with
the replicas on 12 cores and their logs in memory. Each is one run, while other jobs loaded the host.

| Design | Last to serve / raw copy | Bytes received / snapshot |
|---|---|---|
| Relays paced at 1.4 / 32 of the origin's rate; replicas started over 1.1 s | 2.28 | 1.06 |
| The same, all started at once | 2.66 | 1.15 |
| Relays at 1.4 / 10, overdue requests repeated only at the end, small bursts at the origin | 1.67 | 1.00 |

I made the three changes together, so only the duplicate bytes can be attributed. A request counted as
overdue after 50 ms on a connection without history, and a paced chunk took 137 ms, so idle
connections fetched it again. A repetition helps only when nothing else is left to request.

Even then 10 of the 12 cores were busy. In a profile, 41% of their time was the kernel zeroing fresh
pages, which in this virtual machine includes the host's page fault.

**Why one or two replicas fell behind.** With 32 replicas on 6 cores, one received 2 MB/s for 14 s while
the others received 23, and its progress log stopped for 8 s. Its 62 low-priority threads share two
mutexes, and `parking_lot` hands a contended mutex to a sleeping thread, which then waits for a core
while it holds it. With the standard mutex the replicas served between 16.5 and 18.5 s, against 15.2
and 25.9 s before (one run each).

**The stream, not the chunks, overflowed the origin's link at the start.** At 15,000 writes/s the origin
delivered only 8 to 21 MB/s of chunks for 1.5 s, behind a full queue. No replica can pass the stream on
before it has received some, so all 32 first streamed from the primary: 400 MB/s on a link of 125. A
member now waits 150 ms for each level of the tree above it before it opens its stream, which loses
nothing because the log is pinned. One run each, 1M × 128, 1 Gbit/s, 32 cores:

| | Last to serve / raw copy | Slowest search on the primary | Write p99 | Replica's peak / steady memory |
|---|---|---|---|---|
| At once | 2.59 | 220 ms | 217 ms | 1.12 |
| **Level by level** | 1.95 | 12 ms | 26 ms | 1.05 |

The roofline of that run is 1.4: the snapshot had grown to 759 MB, and the stream to two replicas
leaves 99 MB/s. The transfer took 8.8 s against 7.7 s, and the redo 1.8 s with 32 replicas on 21 cores.

**No gain: coalescing the stream.** Following the stream costs mostly wake-ups, so I let the primary send
at most one batch in 4 ms. At 15,000 writes/s, eight replicas used 2.1 cores with and without it: batches
are that far apart anyway.

**A two-core replica is not short of CPU.** On separate machines one took 8.2 s for 1M vectors, against
4.5 s for `iperf3`. Locally, on two cores and 10 Gbit/s, it serves after 1.29 s. The other machines run
their network tunnel on the same two cores, and `iperf3` touches no fresh memory.

## Several donors and several members

Members used to stripe across all serving nodes. With three voters and eight replicas (400,000 × 128,
1 Gbit/s, 3,000 writes/s), the members' links were the limit, so all probes were late whatever a donor
did, and each voter sent almost a whole copy.

| Sources besides the members | Time / raw copy | Primary sent / raw bytes | Search p99, before / during | Write p99, before / during |
|---|---|---|---|---|
| Every serving node (35295f9) | 1.08 | 0.92 | 1.7 / 7.1 ms | 7.3 / 33.8 ms |
| **The origin alone, unless it fails** | 1.19 | 0.06 | 1.5 / 2.2 ms | 6.0 / 9.5 ms |

The origin is a follower, so the primary and one follower, a quorum, carry no chunks. That is worth
10% of the time. A replica that syncs alone still stripes. The price is that a stalled origin is
noticed only by the 3 s timeout.

Considered and not built: letting a member ask donors only while it has no backlog at relays. It would
spread one copy over all donors, but a late joiner would then run at the rate of a slow relay.

## An origin that refuses chunk connections

A member takes an origin without a chunk connection for lost after 100 ms, and asks for another. If
the only serving node is at its limit of 64, it answers with the same session, and the member asked
again at its next tick, 10 ms later. Each request keeps a thread on the origin for the 10 s that the
log stays pinned. I found this by reading; a test with refused chunk connections made four joins in
164 ms.

| Option | Verdict |
|---|---|
| Never take a busy origin for lost | The member would wait although another serving node is idle. |
| End the thread of a replaced join at once | It leaves about 100 connections a second for each member. |
| **After an answer with the same session, wait 1 s** | At most ten threads for each member. The loss of such an origin is noticed up to 1 s later. |

## Memory

A donor grew by 178 to 302 MB with 32 replicas. Chunk buffers were the smaller part: with the heap
in small pages (see [resident memory](resident-memory.md)), the growth at 500,000 × 128 fell from 195 to
78 MB. The likely reason is that each connection's thread touches allocator pages of its own, and each
touch cost a huge page. Packing no longer needs a second buffer either. What remains is one chunk for each of at
most 64 connections.

A member kept three buffers for each other member. They now come from a pool. That changed little
where I measured it (peak 1.13 and 1.11 of the steady state, at 500,000 vectors), because on
saturated cores most connections hold a chunk at once.
