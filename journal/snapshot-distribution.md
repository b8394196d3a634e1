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

## Any number of members

The sections above describe 39ddde0. On separate machines 100 joiners took that design down: six and nine elections, and half of
the writes failed. Every member connected to the origin and to all others, a 33rd joiner began another swarm, and each join and
each chunk connection carried the manifest, which holds the quantizers.

| Option | Verdict |
|---|---|
| A chain or a tree of members | Not built again. The chain lost above, and a tree leaves the links of its leaves unused. Both run at the rate of a slow inner node. |
| Members from the list of nodes | Not built. The list is 0.1 to 0.3 s old, a tenth of the first stage. |
| **A random graph of 4 to 12 peers, with the origin introducing each joiner** | Chosen. A join is one short connection, and the manifest comes from an earlier member. |

- **Shares by rank need the whole member list.** The origin now offers each chunk once. That is the cursor which I had rejected,
  but only as a hint: without it, members pick at random among the chunks that no peer holds. The origin sent 1.3 copies of the
  first stage to 100 members, and no member received a duplicate worth a percent.
- **Four receivers for each donor and stage.** Refused nodes get retry times 50 ms apart, and one of them replaces the slowest
  receiver every 500 ms. Six receivers, 3 to 7 peers, or chunks of 128 KiB in place of 512 changed the median by under 0.3 s.
- **A complete member lingers** for a tenth of its time. Otherwise its last chunks would never be passed on, because it can send
  nothing while it redoes.
- **A relay sends zeros for an absent vector.** It used to send an empty chunk, which every later member would pass on and then
  fetch from a donor.
- **A serving replica donates the first stage before it has vectors,** so from the third wave on no voter sends it.
- **A swarm closes once a member is complete.** In waves it had stayed open for 12 s, and the last joiners redid all of that.
- **Replicas before voters conflicts with slow links.** No status tells whether the only replica is slow, so a member tries a
  follower beside it and keeps that only at twice the bytes of all other sources. With two healthy replicas and 98 joiners, the
  follower still sent a third of a copy. A slow origin is replaced once.

**The redo's page faults.** On a fresh cluster the redo took 0.1 s, and later 1 to 2.5 s, all of it system time. Once the primary
reuses slots, the redo writes all over the vector table and zeroes each of its huge pages. A thread now takes those faults during
the transfer. My first version skipped tables with any released slot, and so did nothing under churn. At 10 Gbit/s on four cores
it made the first stage 40% longer, also at niceness +20, so it runs only below 150 MB/s. Some two-core replicas still need 1 to 2 s,
and those are the slowest in every row below.

### On separate machines

`scripts/measure_many_replicas.py machine --cases serving kill lone waves donors donors-kill --sync-seconds 42`, with the code of
8ba9fe3: three voters of 8 cores, 98 to 100 replicas of 2, 400 Mbit/s each, 300,000 × 768 with fields that grow to about 400,000,
and 2,000 writes/s. The traffic goes through tunnels that use the machines' own cores, and their processors differ by up to a
factor of 2. Cells list three runs. No run had an election, a failed write or a repeated sync.

| Case | Slowest to serve, s | Ratio | Target | Median, s | Slowest to hold all vectors, s |
|---|---|---|---|---|---|
| One replica | 4.2, 2.9, 3.8 | | | | 28, 27, 28 |
| All at once | 6.1, 6.2, 6.8 | 1.45, **2.13**, 1.81 | 2 | 4.6, 4.4, 5.2 | 40, 37, 45 |
| Ten waves, 2 s apart | 6.6, 6.8, 7.7 | 1.58, **2.32**, **2.03** | 2 | 4.9, 4.9, 5.1 | 49, 45, 47 |
| The origin, a voter, and ten joiners killed after 1.5 s | 7.4, 7.7, 8.3 | 1.20, 1.23, 1.21 | 1.3 | 5.8, 5.7, 5.8 | 43, 41, 43 |
| Two serving replicas first (two runs) | 6.7, 7.7 | | | 5.6, 5.3 | Over 44, over 46 |
| The same; the origin replica, a follower and ten joiners killed | 7.3, 7.9 | 1.09, 1.03 | 1.3 | 6.3, 6.6 | Over 46, over 46 |
| 299 at once, 201 of them with one core (one run) | 16.4 | | | 9.8 | Over 49 |
| 90 at once, beside ten with 100 Mbit/s (one run) | 7.8; the ten from 16 on | | | 5.9 | |

"Over" means that one to four replicas were not complete when the case ended. With 299, every transfer of the first stage had ended
after 7.8 s, and the rest was the redo on one core. Two further series were void, because my wrapper skipped the load.

| p99 in ms, before; in the first stage. Target: twice the first. | At once | Waves | Origin killed |
|---|---|---|---|
| Writes | 38; 33 and 28; 30 and 48; 49 | 19; 27 and 35; 49 and 79; 33 | **23; 69** and 38; 73 and **20; 49** |
| Searches on the primary | 8.3; 6.6 and 7.7; 6.9 and 13; 11 | 4.8; 6.2 and 7.1; 9.1 and 22; 9.4 | 5.2; 6.0 and 8.6; 8.4 and 7.7; 9.4 |
| Searches on the origin | 6.5; 13 and **7.6; 18** and **7.0; 15** | **5.9; 18** and **6.1; 20** and **5.6; 20** | The new one: **5.6; 30** and **6.6; 31** and **8.6; 18** |

With 299 replicas, writes went from 30 to 83 ms. The primary sent 11 MB/s during a sync of 100 or of 299 replicas, and the origin 36 to 46.

| 100 serving | Result | Target |
|---|---|---|
| Lag p99, ms | 39, **66**, 35 | 50 |
| The primary's stream and consensus threads without clients, cores | 0.06, 0.07, 0.06 | 0.1 |
| A top relay is killed: greatest lag in ms; other nodes than its children that move | **220, 301, 303**; 0, 0, 0 | 200; 0 |
| A top relay is paused: the same | **582, 608, 649**; **2, 5, 9** | 500; 0 |

**What is missed**

- **Documents are fetched again if the origin dies before the swarm has them,** which was so in every run with a kill: with fields
  they are about 40% of the first stage. Links, codes and vectors are kept. Avoiding it needs documents chunks that any node can
  send, by key hash, and labels that the receiver derives.
- In waves, 10 to 19 joiners replaced an origin that was slow because it was relaying vectors. Those of the first run served after
  about 5 s, like the median. A donor should prefer the first stage to the second, and does not.
- With two thirds of the voters left, the new origin is in every quorum, so its queue delays commits.
- Slow links cost the others 0.8 to 1.5 s at the median, against the runs without them.
- A follower had up to 199 connections with 100 replicas, and 383 with 299. They jump from about 20 when the replicas get their first
  search, so nearly all are links to a holder, of which each searched replica without vectors keeps at least one.

On one machine, 40 replicas of 40,000 vectors behind 80 Mbit/s on 8 shared cores served within 10.8 s at once and 5.0 s in waves,
without an election. The cores were the limit. `tests/test_many_replicas.py` finds 22 to 29 lasting connections on the origin, and
203 with version 0.1.0.
