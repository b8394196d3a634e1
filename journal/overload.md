# Overload: an explicit queue, deadlines, and a queue for long reads

All timings are from a shared 32-core AMD EPYC virtual machine with a load average of 50 to 500. They
show orders of magnitude and ratios within one run, and no p99 near 10 ms can be read from them.

## Problem

- Short searches ran where they were read, so the only queue was in socket buffers. Nothing could
  see it, refuse from it or drop from it. [Event loops](event-loops.md#overload) had recorded that as acceptable.
- After all clients had gone, a search waited over 16 s behind their abandoned range searches.
- Every filtered search on a large index runs on the pool, in one FIFO with range scans.

## Where the queue is

| Option | Verdict |
|---|---|
| Kernel receive timestamps | They give the time of the last segment of a read, do not pass through TLS, and say nothing about the queue's length. Not built. |
| Each connection yields once before its search | The runtime's queue then holds both unread sockets and searches, so up to half of a wait is unseen. Not built. |
| **One turn for each event loop, in a FIFO** | Only the holder is runnable. The others read their sockets and mark arrival times, so the wait and the length are known. |

The holder yields after 250 µs of searches, so that the loop polls its sockets. Two details came from
reading tokio's scheduler:

- It polls the sockets every 61 tasks, and a woken task goes to the back. With more than 61 busy
  connections that need no turn, each handoff of the turn would wait for a whole round of them. The loops
  now poll only when no task is ready, and searches get as much time as the last poll took.
- `yield_now` defers the waker that it is polled with, so a first poll with a no-op waker loses the wake-up.

## What is refused

**A plain deadline keeps the queue one second long.** Answers then arrive just too late, and at 70% load
that queue takes 3.3 s to drain. **CoDel's rule**, a short limit whenever a queue has stood for 100 ms, refuses
closed-loop clients, whose standing queue is harmless: 256 connections on one core wait 64 ms for ever.

So the first refusal needs a real miss, and only then does the limit drop to an eighth of the timeout. With
a limit L, old reads expire within L after the overload, and the rest drains in L / 0.3 at 70% load: 0.54 s.
The state is keyed by timeout, so that a client with `TIMEOUT 1` cannot shorten the waits of the others.

**A batch looks like an overload.** 20,000 pipelined searches wait 5 s behind each other, and were all
answered before. Refusing an old request helps only newer ones, so its wait counts up to the connection's
newest arrival, and not while the client reads no replies. That had two holes:

| Hole | Seen as | Fix |
|---|---|---|
| After an overload, a client's new requests go to its emptiest connections, and the others' backlogs count as batches | p50 of 545 ms for the last 100 ms of the overload, and 121 ms 0.2 s after it | One refusal makes the whole wait count for that backlog: 2 to 18 ms 0.2 s after it |
| A forwarded batch of 16 queues once for each time slice, with a constant age | Answers after 1.7 s at the start of an overload | The whole wait of a peer's batch counts during an overload, or from an age of 250 ms. The slowest answer is still at 1.05 to 1.5 s. |

The default timeout bounds only the wait. A phrase search on long texts takes 2 s, an exact search on 20M
vectors more, and programs that send no `TIMEOUT` rely on their results.

## What a refusal costs

Three times the capacity of a primary and two replicas with one core each, 100,000 × 768 `text`, sent to the replicas:

| Search | Clients | Answered, share of capacity |
|---|---|---|
| 350 µs | Pipelines; router; pools | 0.88; 1.34; 1.01 (one run each; the capacity itself varied by a quarter) |
| 100 to 170 µs (`--ef 150`) | Pipelines | 0.51 to 1.31 in 7 runs, median 0.75 |
| The same, after the two changes below | Pipelines | 0.69 to 0.83 in 4 runs |

With short searches the target of 0.9 is missed. A third of a replica's time is in the kernel, and two causes were found:

- Stale searches were forwarded, only to be refused there. Refusing them first halved `forwarded_count`, from 92,000 to 43,000 a run.
- Each of 64 connections was read every 2 ms, which took 1.3 requests a call. The interval now grows with the backlog's age.

The machine was too busy to show a gain in goodput from either. Page faults of the growing input buffers take another 5%, and were left.

## Relief for clients that keep their connections

One replica with one core gets 14,000 searches/s at `--ef 150`, and five cores are added. Relief came 0.7 to 1.4 s after they served,
in 7 of 8 runs with pools and pipelines. At the default effort it came in none: 8 to 30% of the CPU time went to searches
that turned out long and were repeated on the pool, whose threads share the event loop's core.

The replica's own searches keep its loop saturated, and delay all that it forwards. Counting its forwarded batches as queue, up to 3 ms,
lowered the p50 from 2.3 / 2.1 / 3.0 / 3.4 ms to 1.5 / 1.8 / 1.2 / 1.1 ms. [Forwarding](forwarding.md) has the rule that was kept.

## Long reads

A request says little about its cost: a range query's radius decides between a traversal and a scan. So a read is
classified by the CPU time that it has used, at checks between its steps. The check belongs to the thread,
so aggregations got it without a change.

At 5 ms a read changes queues **and keeps its thread and its progress**. Restarting it in the second queue
would need no extra threads, but wastes nearly half of the machine on reads of 6 ms. Limiting long reads to half of the
cores would halve the rate of exact searches. They get all cores and a 20 ms time slice, so that any waking thread
preempts them.

300,000 × 64 on 4 cores. Closed-loop clients send range searches of 110 ms, and one more sends a filtered KNN
search. Three runs each, alternately with 3d7dd7d:

| Slow clients | Version | Filtered p50, ms | p99, ms | Range searches/s |
|---|---|---|---|---|
| 8 | 3d7dd7d | 135 / 182 / 133 | 173 / 237 / 190 | 36 / 27 / 36 |
| 8 | Two queues | 0.9 / 0.7 / 0.6 | 8 / 7 / 5 | 25 / 32 / 33 |
| 32 | 3d7dd7d | 774 / 1,183 / 804 | 810 / 1,332 / 847 | 36 / 30 / 35 |
| 32 | Two queues, first version (1bcc041) | 4.9 / 11.7 / 1.5 | 83 / 103 / 40 | **5 / 3 / 6** |
| 32 | Two queues | 0.8 / 0.6 / 0.7 | 9 / 5 / 6 | 19 / 39 / 31 |

Range searches for each second of CPU time are equal within the noise; the new version got fewer cores from the
busy machine.

The first version collapsed. A range scan checked once in 131,072 slots, which is nearly half of this one, so a read
was demoted far later than at 5 ms. It was then refused after a fixed 125 ms, and its client retried at once. Those attempts filled the first queue,
for which the long reads paused. Scans now check every 4,096 vectors, and an early refusal waits long enough that such
attempts take at most a tenth of the cores.

## Closed connections

TCP does not tell a close from a half-close, and `printf … | nc` expects its replies. A read is dropped once its
client's input has ended and it is 100 ms old. Later writes of that connection still run.

## Shutdown

`SIGTERM` dropped a pipeline's buffered requests. A pool also raced with the close: it checks a connection, and then
sends. A busy connection now closes only right after a reply, with `TCP_CORK` set, so that the reply and the FIN share a segment
and the next check sees it. Idle connections close after 250 ms, when a request is unlikely.

## The benchmark

`bench spike` takes the capacity with all nodes saturated at once, because a node that is measured alone forwards.
The primary counts, since it takes forwarded searches. A failed or skipped search ranks as slower than any answer,
and counts at its scheduled time.

The fault campaign forwarded nothing at first: with 32 event loops and 4 connections on each node, no queue ever formed.
Its nodes now have two loops and get bursts on 24 connections, and the test requires a `forwarded_count` above 0.

## On an idle machine

66dc70f, three runs of `bench spike --distribution text --fields --dimension 768 --rows 100k --phase-seconds 2 --seconds 4` on 32 idle
cores, at the default effort. Later changes to forwarding and to the refusal of stale searches are not in it. No answer was wrong.

| Case | Result | Target |
|---|---|---|
| Twice and four times the capacity, through the router | Relief 0.6 to 1.1 s after the replicas served, in five of six runs | 2 s |
| The same on direct connections and Sentinel pools | **No relief** in twelve runs. With 3d7dd7d, direct searches waited 14 to 18 s. | 2 s |
| Three times the capacity: answers in time, to the capacity | **0.82** to 1.20 | 0.9 |
| A replica killed; cut off; slowed; paused: the slowest search, ms | 29 to 58; 33 to 81; **118 to 174**; **160 to 765**. None failed. | 100 |
| The primary killed | Four writes in flight failed, and none later; the slowest took 130 to 231 ms | |
| Through the router: added CPU time and p50 | **64 to 132 µs**; 0.15 to 0.25 ms | 15 µs; 0.3 ms |

Relief means a p99 under 10 ms, and the p99 at half the capacity was already 8 to 34 ms. A default search cost about four times as much
as with 3d7dd7d on this data, where three one-core nodes answered 17,100 to 20,600 searches/s against 3,500 to 5,500. So these runs mostly
measure the cost and the tail of a default search.
