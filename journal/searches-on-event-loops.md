# Every KNN search runs on its event loop, in slices

## Problem

On the marketplace workload, new replicas brought direct and Sentinel clients no relief. Six cores of added replicas got a quarter of the searches or fewer, while the
first replicas refused the rest.

70% of those searches have a filter, and all of them ran on the pool, because a filtered search had no bound. Forwarding, the choice of a loop for a routed batch and
the wait for a holder saw only the event loops' queues, which were nearly empty. On one core, a loop and two pool threads also shared the CPU in kernel slices of 3 ms.

The searches are uneven. At 100,000 × 128 with one client, the median is 0.4 ms and the p99 6 ms: a few percent escalate to a scan of all codes.

## Options

| Option | Verdict |
|---|---|
| Add the pool's queue to the forwarding rule | Done for reads that stay on the pool. Alone it keeps two thread switches for each search, and the kernel's order. Not measured alone. |
| Run on the loop for 2 ms, then begin again on the pool | Not built. It wastes 2 ms on a tenth of the searches, and on most of them in a larger index. |
| Run every read on the loop | Not built. `KEYS`, a digest or a large copy have steps without a bound. |
| **A stack for each `KNN` search, which pauses where it checks for cancellation** | Chosen. It replaces the inline path, the suspended path and the restart of long traversals. |

The price is a stricter rule: a lock that is held at such a check now deadlocks the loop. A test commits a write at every pause, on the search's own thread.

- **Wrong guess: 2 ms separate cheap searches from long ones.** About a third of this workload's time lies beyond it, which the long class's quarter of a loop cannot
  serve. On a noisy machine, the p99 at half load was then 80 to 420 ms. The limit is now 12 times the loop's mean search, so it follows the index and the CPU.
- Equal slices for all searches would multiply the slowest by 1 / (1 − load), and the p99 lies among those. So cheap searches keep their turn, and pause only for the sockets.
- A pool thread now calls `sched_yield` at each step while the loops have searches. A loop that uses over half of a core is not eligible to preempt it, whatever its time slice.

## When to forward

The sender compared its queue with the peer's latency, which includes the sender's own queue, and made up for that with an allowance of 10 s. Now each reply and
report carries the peer's queue delay. It counts twice, so that two overloaded nodes do not trade searches, and it drains at the peer's idle share.

**Wrong guess: reads in flight are a queue on the peer.** On a sender near its limit, most are answers that wait in its own socket. It then kept about seven searches
for each poll, which lengthened the next one. With `--ef 100`, direct clients stayed at a p99 of 12 to 28 ms and Sentinel pools had no relief. Those reads now count only on a peer above 90% load.

A second feedback remained. A connection with a backlog could fill the whole search budget, four times the last poll, while forwarding needed a third of the core. Polls then grew until
the budget's cap, and the p99 stayed at 25 to 50 ms. A loop that forwards now polls after each slice. In the demo's spike on eight shared Intel cores, one core that got 10,000 to 18,000 searches/s
had no relief before (two runs), and relief 1.7 and 0.4 s after serving with it. Forwarding took about 35 to 45 µs of that core for each search.

The peer's wait includes the least round trip. A slow handshake could thus exclude a peer for good, so that term decays while nothing is forwarded. One test of forwarding failed once on a starved
machine, which this may explain; six runs of that version on starved cores did not repeat it.

## Results

`scripts/measure_spikes.py`, on an idle 32-core EPYC virtual machine, one run each unless a range is given. 06fe4bf is before, and f2a888d after, without the last three corrections.
The changes were not measured apart. 

| Case | Before | After |
|---|---|---|
| Direct, load 2: relief after the replicas serve | None | 0.34 s |
| Sentinel, load 2 | None | 0.31 s |
| Router, load 2; load 5 | 0.62 s; not run | 0.29 s; 0.36 s |
| p99 at half load, direct | 23 to 108 ms | 8 to 10 ms |
| A paused replica: failed searches; slowest | 185; 259 ms | 0; 47 ms |
| A slowed replica: p99; slowest | 148; 328 ms | 13; 112 ms |
| 32 sorting clients: p99 to normal | 5.9 | 1.7 |
| Load 3, direct: goodput | 0.76 | 0.81 to 0.84 |

## Writes on a saturated primary

A write's p50 rose from 3 to 26 ms when its one-core primary was saturated. Each row is one run of `overload-direct`.

| Change | p99 before the overload, ms | p50 and p99 during it, ms |
|---|---|---|
| None | 12 | 26, 65 |
| Event loops at niceness 8 | 21 | 26, 68 |
| `sched_yield` after each slice | 32 | 79, 235 |
| The commits' time slice for `lookahead`, `worker` and `graph-job` | 6.6 | 19, 49 |
| Niceness for the loops and calibration, and that slice for `lookahead` and `worker` | 7.2 | 17, 40 |

**Wrong guess: commits lack CPU time.** Niceness changed nothing, and yielding made it worse. Searches get four times the duration of the last poll, and that was wall time.
So each commit that preempted a poll postponed the next one, by up to 10 ms, and a write needs two to four. It is now the thread's CPU time. With both changes, the demo's write p99 in the spike was 1.4 times normal or less
in four runs, at 100 writes/s; the table's case was not run again. `lookahead` keeps the short slice.
So do the stream's threads and a router's relay of writes, neither of which was measured by itself.

## Clients that reconnect

1,000 closed-loop clients with a timeout of 250 ms, on one shared core that answers 1,000 to 2,200 searches/s. Their backlog is constant, so after each 2 s of refusals the
overload could go undetected: for 1.5 s, 440 to 580 searches/s were answered and 2,000 to 3,400 timed out. Clients that keep leaving now prove an overload too, and a search
that is answered after its client has closed counts as abandoned. In 10 s no half second after the first then lacked refusals, and 1,000 to 3,000 searches/s were answered.

## Round trips to a holder

4% of the searches of a `remote` replica escalate, and made about 20 round trips each. The lookahead, built for traversals without codes, filled each request to 256 nodes.

| Requests are filled to | Further rounds for each search | Distances in them: needed, sent |
|---|---|---|
| 256 | 0.69 | 5, 162 |
| 48 | 0.75 | 7, 42 |
| Not at all | 0.81 | 8, 8 |

A request now grows at most fourfold. Most rounds were the steps of a scan, whose size now doubles: 5 instead of 25 at 100,000 vectors.

## What the remaining misses consist of

The primary of these cases has one core and has just restarted. Its calibration is then urgent, and took 20 to 29% of that core throughout a run, as much as its searches; writes took about half.
The search effort also moves meanwhile, so a capacity that is measured before a run can be wrong by a third.

| Option | Why it was not built |
|---|---|
| No routed or forwarded search on a primary that takes writes | That primary is about a fifth of the capacity. It would fail that many more searches in order to take 20 ms off the write p99. |
| Niceness for the event loops | It cannot be undone, and writes pass through those loops. At +7, set from outside on a busy machine, the write p99 of `overload-router` was 306 ms against 55 and 76. The same for calibration and graph jobs gave 52 ms. |
| Hedging the reads of a slow replica | After the loss of one of four replicas the others run at over 90%, so by calculation their queues give the slowest search too. |
| No holder link to the primary in a large cluster | It removes two thirds of the primary's connections, and a third of the holders at the time when they are needed most. |
