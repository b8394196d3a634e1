# Overload: refuse on a growing backlog, and classify reads by CPU time

All timings are from four cores of a shared AMD EPYC virtual machine with a load average of 50 to 580. Other processes ran on those cores, so only
large ratios mean anything. [Overload](../docs/overload.md) has the rules. [A later entry](searches-on-event-loops.md) moves filtered searches off the pool, and handles clients that reconnect.

## Problem

The only queue of searches was in socket buffers, where nothing could see it. At three times its capacity a replica answered 0.05 of that capacity within
250 ms. All filtered searches shared one FIFO with sorts, so 32 sorting clients raised the p99 of the others from 5 ms to 1 s.

## When to refuse

Programs that send no `TIMEOUT` must keep working: 64 connections with 200 searches each in flight wait 2 s for ever, and that is harmless.

| Option | Verdict |
|---|---|
| A fixed default timeout, or CoDel | Refuses those clients, and everything that waited during a pause of the process. Not built. |
| A timeout of 1 s that drops to 125 ms after the first miss (7eba2d3) | The same above 1 s. It needed exceptions for batches, for their backlog after an overload, and for each timeout value. |
| **The backlog keeps growing** | A closed loop's backlog is bounded by its concurrency, whatever the speed of the node. The rule compares counts, so a pause or a starved CPU does not trigger it. |

- Refusals hide the growth, and refused closed-loop clients return at once, so counting refusals as growth would never end an overload.
  The node instead stops refusing every 2 s. That costs about one interval of 100 ms of timely answers each time.
- Searches whose clients left count as growth. Otherwise a client timeout of 250 ms holds the queue at exactly the length at which every answer is late.
- The floor of 512 keeps the rule away from small pools that a stall fills gradually.
- Two closed loops, of 12,800 searches in flight and of 5,000 connections, got no refusal.

**Not solved:** 5,000 connections that reconnect after 250 ms got 0 to 0.45 of the capacity, and 1,000 got 0.07 to 0.12. They time out before the 0.5 s that detection needs, and
accepting then took up to a third of the node's CPU time. The single-threaded generator may have limited these runs too. Shorter samples would take the start of a large closed loop for an overload.

## The turn of an event loop

As in 7eba2d3, one connection at a time has the turn, and the others read their sockets. With a fixed 200 µs of searches between polls and
tokio's poll after every 61 tasks, each handoff waited behind all ready sockets: 5,000 connections got 0.02 to 0.13 of the capacity. With no poll
while tasks are ready, and four times the last poll's time for searches, they got 0.4 (on one core instead of two, with longer searches).

On the marketplace workload the target of 0.9 is missed, also with `TIMEOUT` (0.48). A profile shows about a tenth of the core in the socket calls of the event loop.
The rest is not explained. One suspect is that the event loop's queue is shorter than the pool's, so that unfiltered searches, the hard ones among them, are admitted more often.

## Cost classes

| Step | Result, with 32 clients that sort by a tag |
|---|---|
| Three classes by CPU time: 2 ms, 32 ms, more | p99 9 to 16 ms against 4 ms at 5% load. But on the marketplace workload 141 of 665 searches/s were timely: a hard search waited behind the sorts, and blocked its pipeline. |
| Separate classes for `KNN` searches | 236 to 315 of 665, a rate that nearly saturated the core by itself; at 400/s all or nearly all |
| A 6 ms kernel time slice for costly reads, so that others preempt them (a6b01ea) | p99 20 to 73 ms, against 14 to 24 ms without it. Removed. |
| `sched_yield` at each step | A better p50 (1.4 to 1.9 against 2.2 ms), and no better p99. It [starved calibration](calibration.md) on a busy machine, so it was dropped. |
| A sort stops when it is cancelled | It had run to its end without pausing. Sorts that gave up their thread after 3 s thus stalled all searches for 0.3 s. |

A read that changes class keeps its thread and its progress, because a restart would double the cost of a read just above a limit. It restarts only
if 16 reads for each core are parked already, if reply memory is scarce, or after 3 s. `SCHED_IDLE` was not tried: a read holds the publish lock during a step.

The remaining tail is the start: 32 sorts each take 2 ms in the cheap class, and each needs a new thread.

## Writes on a saturated primary

300 writes/s beside 128 searching connections on two cores. A write waited behind every ready connection of its event loop, and now waits for one poll.

| Version | p99 when idle, ms | With unfiltered searches | With 57% filtered ones |
|---|---|---|---|
| 0.3.0 | 13, 8 | 238, 258 | 17, 27 |
| Now, at a busier time | 22, 30 | 47, 54 | 36, 46 |

## Holders

The `holder` threads got the short time slice of commits. A request goes to the holder with the least latency plus 10 ms for each rank. With 1 ms, a scheduling delay sufficed to move requests to the primary. Counting requests in flight, as before, spreads
the requests of one turn over all holders, so that none share a message. An unused holder's latency decays to zero, because a floor from one slow handshake would exclude it for good.
Neither change was measured by itself.

Beside a saturated holder, a replica had 0.53 and 0.77 of its later rate for unfiltered searches, and about 0.5 for short filtered ones, and refused none. Its own CPU was the limit: a filtered
search blocks a pool thread, and its request passes through a `holder` thread, which added 100 µs to 130. Running it on the event loop needs a bound on each step, which filtered scans lack.

A sync of 300,000 × 128 from a saturated donor took 2.8 and 3.2 s, against 2.8 and 2.7 s from an idle one, so its niceness stays.
