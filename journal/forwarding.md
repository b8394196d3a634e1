# Forwarding and the router

**Problem.** Clients keep their connections. With redis-py's Sentinel pool, two new replicas served 0 searches/s. Commit 7eba2d3 had a router and
forwarding, but its router applied a write twice, checked no cluster identity, and bypassed the write gate, the late-write check and the reply budget.
This design keeps its unit of work, a batch of up to 16 reads with one in flight for each connection, and its hedging on silence. The rest is new.
Unless a figure is given, the other options below were rejected by reasoning and not built.

## What crosses a link

| Option | Why not, or why |
|---|---|
| A connection with a buffer for a socket, as in 7eba2d3 | The rules against resends then run twice, and encoded `READONLY` and `LOADING` pass through to clients. |
| Parsed commands and typed replies | Every command type becomes part of the wire format, and the router encodes each hit. |
| **The client's bytes, and encoded replies with typed errors** | The client's own connection adds `WITHPOSITION`, builds the `EXEC` array and decides about resends. The receiver parses again. |

7eba2d3 joined each event loop to each event loop, and needed dialing on demand, two limits and borrowed links to bound that. Here each loop of the sender has one
link to each node. The receiving loop runs a batch itself if it is idle, and otherwise hands it to its least loaded sibling. So a light load crosses no thread,
and a router with two loops can fill a node with 64.

## Writes

A timed-out client closes and writes again, perhaps through another router. Only the primary sees both writes, and only the first router sees the close.

| Option | Why not, or why |
|---|---|
| Check on the router only | It misses the other paths, and a write that is delayed on the link. |
| A link for each client | The primary's connections and handshakes grow with the clients of all routers. |
| Send the time of the router's look at the socket, in the primary's clock | It needs a mapping of clocks, and a write to a paused primary has an unknown outcome. |
| **The primary holds the write, and the router confirms it** | It costs a round trip, for all waiting writes together. An unconfirmed write is known not to be applied, so it can wait for the next primary. It replaces the barrier and the table of fences. |

0.4.0 asked again after a conflict, and accepted the second confirmation, because a hot key would otherwise starve. That lost writes, and [reservations](key-reservations.md) replaced it.

A new link carries a higher epoch, which ends the old one under the lock of its submissions. So no timeout decides the order of a router's writes.

## Choosing a node

The cost is the latency of a read, times one plus the reads in flight for each core, plus 3 ms for a follower and 6 ms for the primary.
In the seeded simulation, four independent senders load replicas of 1, 1, 2, 4 and 16 cores to 90% at a p99 below 15 search times.

- The wait for a position is averaged apart, and charged only to reads that need it. Otherwise one writing connection would drive all others off the replicas.
- **Wrong guess: a node that is behind should be skipped for the rest of the batch.** In an overloaded fault run, routed searches had a p99 of 3.4 to 4.1 s, like the primary's
  own, beside 0.4 s on the replicas. A read on the primary gives its connection the newest position, so after trying each replica once it returned to the primary. Now it keeps waiting
  on replicas while that is cheaper. That run also had connections that alternate writes and searches, so the share of this cause was not isolated.
- A node that has not answered yet has no latency sample. Once it has more reads than cores, the time since its last reply counts as its latency.

## Forwarding

A forwarded answer could have been allowed any position above its connection's. But P4 is a promise of the node, across connections, and a search on the primary
must see every acknowledged write. So the answer's position lies between the node's own at the request and at the reply. The price is that one of the two nodes waits for the other's lag.

A busy node keeps links to 8 peers and polls 4 further random ones, which replace a peer that is 0.25 more utilized. Voters are candidates only beside at most four other
read replicas, which bounds their connections. A router polls every node itself, ten times a second, and takes the list of addresses from a read replica.

## Tests of a lone primary, through a router

Running the existing tests of connections against a router found three defects that the router's own tests had missed: a write started although its client had left while an
earlier read waited for data; a large reply was charged twice; and `INFO` showed a position below that of the preceding read.

An independent test found four more. A write that a paused router read only after a failover overwrote later writes, because the new primary knew no earlier conflict.
A write's timeout ran from when its pipeline was read. A routed write ignored that its `MIN` had been skipped. A seed that failed during the router's start crashed it.

## Measurements

`vecgraft bench spike --workload marketplace --rows 50000 --ef 200 --phase-seconds 2 --seconds 4` at 2dc5305, on an idle 32-core EPYC virtual machine, three runs each.

| Case | Result |
|---|---|
| Load 2, router | Relief 0.51 to 0.68 s after serving; write p99 2.1 to 3.0 times normal |
| Load 5, router with 3 cores | No relief at a p99 of 10 ms within 4 s; 93 to 94% answered after the replicas' start |
| Load 2, direct and Sentinel clients | No relief: 0.96 to 1.12 and 0.73 to 0.82 times the first capacity |
| A replica slowed tenfold at 70% load | No failure; slowest 60, 86 and 117 ms |
| One of four replicas paused at 70% load, one run | 4,338 searches failed, probably refused for overload; slowest 211 ms |
| One router core at 22,000 to 26,000 searches/s | 37 to 42 µs for each search, and 1.0 to 1.5 ms added at p50 |
| Replicas of 1, 2, 4 and 8 cores, one run | 1.02 of the sum of their rates |

**Wrong guess: an idle peer looks fast.** An overloaded loop polls its sockets only every 10 ms, which counts as the peer's latency, and is multiplied by the reads in flight. In a trace,
a third to two thirds of the decisions found no peer cheap enough. A read replica below 90% utilization now gets searches almost whatever its cost. The table precedes that change.

## Separate machines

**Question.** 32 cores answer about 30,000 marketplace searches/s, so one machine cannot show whether routers that know nothing of one another fill 32 unequal
replicas to 0.9 of the sum of their rates, and reach 200,000 searches/s. That takes about 230 cores of replicas, and 100 for routers and clients.

**Answer.** They do: 274,000 to 286,000 searches/s, 0.99 to 1.04 of the direct rates; [Relief](../docs/relief.md#separate-machines) has the method. With 96 connections to each
router instead of 768, the replicas were 20 to 80% busy and answered 170,000: a connection has one batch in flight, and the round trips took several milliseconds.

## Waiting inside a router

A timer around a whole batch would fail a finished search because a later one of its batch is slow. So the node that runs a batch enforces each `TIMEOUT`, less the time of
earlier attempts, and the router enforces it only while no node runs the batch.

A router gave up after 3 s also when its only node was merely silent, such as while it copied 60 MB on a starved machine. That node's own clients would have waited. Now a node whose
polls only time out keeps reads waiting for 30 s. A refused connection still means that the process has ended.
