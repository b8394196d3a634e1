# Forwarding and the router

**Problem.** Clients keep their connections. With redis-py's `Sentinel.slave_for`, two new replicas were discovered in
0.9 s and then served nothing for 30 s. A replica's death also reached every client that was connected to it.

**Method.** 100,000 mpnet embeddings of 768 dimensions, cosine, k = 10, on loopback. Each process was pinned to its
share of 8 cores of a shared 32-core virtual machine, whose load average was 60 to 500. Stalls of 3 to 40 ms hit every process
even without a fault, so latencies show only upper bounds, and rates mean something only beside their neighbors.
`scripts/measure_forwarding.py` at 035a7e3 gave these figures. `vecgraft bench spike` has since replaced its scenarios `cost` and `faults`.

## Forwarding against closing connections

`experiments/rebalance_connections.py`: 24 redis-py threads saturate a replica with one core, and three more replicas start. In
the row *close*, the script acts as an ideal server: every 100 ms it closes the connections that a replica has above the mean.

| Clients | Mode | Searches/s before | In the first second after they serve | At the end | Failed |
|---|---|---|---|---|---|
| Sentinel pools | Neither | 2,200 | 1,200 | 2,400 | 0 |
| | Close, three runs | 2,400 to 2,500 | 8,200 to 10,600 | 9,200 to 10,900 | 1 in each |
| | Forward, first rule | 2,700 | 5,300 | 5,700 | 0 |
| | **Forward, [final rule](#when-a-node-forwards)** | 3,700 | 8,600 | 8,100 | 0 |
| Direct | Neither | 2,400 | 1,500 | 2,100 | 0 |
| | Close | 2,100 | 1,700 | 2,200 | 42 |
| | Forward, first rule | 3,000 | 5,900 | 5,100 | 0 |

Each other row is one run. With forwarding, the rate before is higher because the primary helps.

Closing is the faster of the two where it works, because it costs nothing for each search. But it works only for a client
that asks Sentinel again, or sits behind a balancer. It cannot follow a load that changes within
milliseconds, and it fails any request that crosses the close. Forwarding works for every client and fails nothing, so it is
the default. A Sentinel client still moves by itself whenever it reconnects.

## The unit that is forwarded

A connection's positions must never decrease, also inside a pipeline.

| Option | Why not, or why |
|---|---|
| Spread single reads, and repeat one whose position is below its predecessor's | Not built. Under writes the position changes every few milliseconds, and a repeated read gets a still higher one, which invalidates all later reads in turn. |
| Execute each read at a given past position | Not built. Every node would keep an undo log for the slowest router. |
| **A batch of up to 16 searches, executed in order on one event loop; one batch in flight** | Order and positions follow from the receiver's own rules, a hedge is the same batch again, and the reply queue needed no change. A connection uses one core, as it does on a node. |

The receiver runs the batch through its ordinary `Connection` with a buffer for a socket. A second executor would have had
to repeat transactions, deadlines, queues and limits. For the same reason a router is the server with no node behind it, so
authentication, roles, TLS and the memory budget exist once.

The answer's position is the receiver's position after the batch, an upper bound that needs no knowledge of the commands.
A router-wide minimum position would give a pool read-your-writes across connections. It was rejected without a build:
under writes, every read would wait for a replica to apply the newest acknowledged one.

## Links between event loops

[Reads on a node without its vectors](vector-holders.md) measured four thread hand-overs at 150 µs. So a link joins one event loop
to one event loop, the dialer names the loop, and the `holder` threads are gone. The price is more connections, and fewer
requests for each message. They are bounded by dialing on demand, by a limit for each loop, and by a limit at the
acceptor, beyond which a loop borrows a sibling's link.

| Load on a replica with 2 cores | Router's CPU for each search | Replica's CPU: direct, routed | p50: direct, routed |
|---|---|---|---|
| One sequential client | 150 µs | 283, 327 µs | 0.19, 0.36 ms |
| 30% of its capacity | 177 µs | 460, 456 µs | 0.46, 0.59 ms |
| 70% | 128 µs | 345, 352 µs | 0.44, 0.73 ms |
| 8 closed-loop connections | 76 µs | 298, 266 µs | 0.78, 1.20 ms |
| 4 pipelines of 32 | 20 µs | 232, 192 µs | |

| Closed loop on replicas of 1, 1 and 3 cores, two runs | Router's CPU | Share of the sum of their rates |
|---|---|---|
| 128 connections | 33, 28 µs | 0.88, 0.90 |
| 16 pipelines of 16 | 15, 15 µs | 1.2, 0.92 |

**The target of 15 µs is met only for pipelines.** At 76 µs, 72% was the kernel: four system calls for each search, and
sleeping and waking, which is costly in this virtual machine. A router pays for the client's socket as well as the link,
which the replica then saves.

## Choosing a node

- **The best of all links, not of two random ones.** With two nodes of which one is paused, a quarter of the pairs are both
  bad. A loop has at most 64 links, so it compares all, with a random factor of 1 to 1.5 against herding.
- **Stalls show only at the sender.** A node that is stopped for 9 ms in 10 reports an empty queue. So the cost includes the round
  trip less the reported execution time, which rises fast and decays slowly.
- **Wrong guess: a slow decay is safe.** With 1/8 for each ping and a ping every 50 ms, the machine's own stalls sent 27 to 28% of
  a light load to the primary. With 1/4 and 10 ms it was 0 to 1%.
- **Hedging follows silence, not a request's age.** The receiver sends a heartbeat every 10 ms while it owes a reply. A long
  search or a long queue is therefore never duplicated, and an overload causes no storm of hedges.
- **A write needs a report of under 100 ms**, or a ping first. Otherwise the first write of an idle router would go to a primary
  that had been paused for seconds, and fail with an unknown outcome.
- **Trying nodes at random does not scale.** If 300 nodes with 64 loops each exchanged one link every 100 ms, each would do 640
  handshakes a second during a spike. The list of nodes therefore says which are busy.

## When a node forwards

All clients connect to a replica with one core, beside replicas with two and three. The first answers 5,200 to 6,000 searches/s alone.

| Rule | 128 connections: searches/s, share that stays | 16 pipelines of 16 |
|---|---|---|
| First rule: a wait of 1 ms, and another queue at most half as long (replicas of 1 and 3 cores) | 16,900 and 17,300; 12 to 13% | 15,900 and 17,600; 23 to 28% |
| A replica under 90% busy may look 5 ms worse | 14,600 and 15,300; 14 to 17% | 20,100 and 22,600; 18 to 19% |
| **Also, toward such a replica, the loop's batches in flight count as waiting** | 14,600 and 20,300; 7 to 15% | 19,400 and 21,500; 9 to 13% |

- **Wrong guess: the other nodes look too busy.** The allowance of 5 ms changed little by itself: the redis-py run above stayed at 5,200.
- The real cause was that the queue hides the load. A search that finds it empty runs at once, and searches get half of a loop,
  so a node spent half its time on them and delayed everything that it forwarded. Counting the batches in flight raised
  the redis-py run to 8,100. It counts only toward a replica with spare capacity, or two overloaded nodes could swap all their searches.
- **The node that the clients reach is the limit.** Without pipelines it needs about 30 µs for each forwarded search, and with searches of
  180 µs it passed 2.5 to 3.7 times its own capacity here. A spike of four times needs costlier searches, or routers.

## Faults

With five replicas of one core at 35 to 70% load, no search failed through the router:

| Fault, one run each | Slowest search | p99 from 1 s after the fault |
|---|---|---|
| None | 65 ms | 10.4 ms |
| Killed | 60 ms | 7.4 ms |
| Paused | 106 ms | 12.0 ms |
| Stopped for 9 ms in 10 | 61 ms | 10.5 ms |
| Stopped for 90 ms in 100 | 54 ms | 6.5 ms |

The machine's own stalls decide these figures, as the first row shows.

## Writes of unknown outcome

**Problem.** A review dropped the router's packets to the primary for 3.6 s. `HSET k f 1` got `TIMEOUT`, `HSET k f 2` on the
same connection was acknowledged through a new link, and 4 s later the value was 1, in 3 of 3 runs. The kernel had kept
retransmitting on the closed link. The history checker could not see it: it allows an unknown write at any later position.

| Option | Why not, or why |
|---|---|
| `SO_LINGER 0` on links | Kept, but it does not recall bytes that a proxy or the primary's socket already holds. |
| Close the client's connection after `TIMEOUT` | Not built. A client that reconnects meets the same reordering, and loses the rest of its pipeline. |
| An epoch for each connection, raised by its next write | Not built. A next *read* goes to a replica, and the write could still follow it. The epoch is also unknown to a former primary that leads again, and an evicted one admits the write. |
| **A barrier before the next request, and writes that are valid in one leadership** | Closes those three cases. |

The barrier is an empty transaction with the connection's next epoch. Its reply proves that the write queue holds nothing earlier,
and gives the position for later reads. The primary remembers only connections that have sent one, at most 65,536, and then
starts a new generation. Each batch repeats the leadership's nonce and the generation from the primary's last report. If either has
changed the batch is refused, and the router sends it again. A `TIMEOUT` from the primary itself also causes a barrier.
The number of leaderships was the first choice for the nonce's role, but it stops growing at 4,097.

A write can also outlive its leadership in the queue, if the pipeline is blocked until the node leads again. So the pipeline
refuses all queued writes when it finds that its leadership has ended. That case was found by reading and has no test.

The cost is one more mutex for each routed write, which was not measured, and availability: after `TIMEOUT`, that connection's reads
need a primary. Three tests in `tests/failover/test_router_faults.py` hold the write in a proxy and release it after a later write,
a later read, and two failovers. Each read the delayed value before this change.

## Fleet throughput on separate machines

4994266, 100,000 × 128 of `text` with fields, 400 Mbit/s, replicas of 1, 2 and 4 cores, eight routers and six client machines:
`bench spike --case throughput --clients router --connections 8 --phase-seconds 4 --write-rate 0`. No search failed or was wrong.

| Replicas; their cores | Searches/s | To the sum of the nodes' rates, six rounds; target 0.9 |
|---|---|---|
| 1; 2 | 7,400 to 9,600 | **0.80**, 1.02, 0.96, 0.91, 1.09, **0.89** |
| 2; 3 | 9,000 to 11,300 | **0.70**, 0.99, **0.85**, **0.79**, 0.99, 0.90 |
| 4; 8 | 23,000 to 25,000 | 1.05, 1.07, 1.12, 1.09, 0.96, 1.14 |
| 8; 16 | 40,000 to 46,000 | 1.03, 1.09, 1.08, 1.04, 1.09, 1.20 |
| 16; 32 | 73,000 to 80,000 | 0.90, 0.96, 1.02, 0.96, 1.05, 1.12 |

Behind one router, one and two replicas gave 0.94 to 1.21. Behind eight, they executed about 8% more searches than the routers
counted, which suggests hedged duplicates; that was not confirmed.

## Writes to a dying primary

In one of five runs of the router's kill test, one connection lost two batches instead of one. A router has several links to the
primary, and a dying process does not close them all at once, so I suspect that the second batch took a link whose last report was
still recent. An unknown outcome now expires the reports of every link to that node, and a write waits for a new one. I tried no other
design. The test has passed in every run since, about five, which is too few to confirm the cause, and no test forces the race.
