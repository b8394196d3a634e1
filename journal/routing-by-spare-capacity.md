# A read goes to a role by its wait, and to a node by a slow average

## Problem

The router ranked nodes by an average of their last five latencies, plus 3 ms for a follower and 6 ms for the primary. Searches cost 0.2 to 200 ms, so that average
told of the last searches and not of the node. See [the bug](bugs/routed-searches-load-primary.md).

## Among replicas

A simulation had twelve 8-core replicas with speeds from 0.33 to 1.25, searches of 0.2 to 100 ms, and one router with six event loops, at 90% load.

| Estimate | Mean; p99, ms | Verdict |
|---|---|---|
| Five samples, times one plus the reads in flight for each core | 7.7; 37 | Before |
| The same, with the reads in flight of all loops | 7.5; 40 | **Wrong guess:** what the loops do not share is not the problem |
| 32 samples, each divided by the queue in which it waited | 4.0; 24 | **Chosen** |
| That, plus the reported queue | 4.3; 25 | **Chosen**, because admission needs that queue. It gains nothing here. |
| That, with shared counts and a steeper cost of queues | 3.7; 23 | Not worth shared state |
| That, with one queue for all cores of a node | 2.8; 19 | Not built: a batch is a task of one event loop |

The weight of the samples decays, and not their mean. So a slow node is tried again, and one sample then tells whether it is still slow.

## Among roles

Waits are compared, so the cost of a search does not matter. The least wait of all replicas was tried first. With twelve, one nearly always reports none, and at
18 million vectors the followers stayed 44% idle while searches were refused. It is now the wait of the replica that would be selected.

Waits alone sent all searches to a replica with a failing disk, which took 0.4 s for each and had no queue; an independent tester (a model) found that. Latency beyond four times a voter's now counts as a wait.

A voter runs the reads of links on as many event loops as its other threads leave cores. It reports that number in the existing field for its threads, so no message changed.
Each row is `vecgraft bench spike --case overload` at 100,000 × 128 or less.

| Spare cores | Timely answers, to the capacity with the primary | Write p99, to that before |
|---|---|---|
| All, and no pause of searches for writes; 1 core, a busy machine | 0.68 | 1.9 |
| Those beyond 1.5 times the other threads' use, rounded down; 4 cores, direct clients, a quiet machine | 0.74, 0.76: the primary got none | 1.3, 1.4 |
| The same; 2 cores, a busy machine | 0.73 | 0.5 |
| **Each core of which a quarter is left**; 2 cores, a busy machine | 0.95, 0.98 | 1.3, 1.2 |

The headroom became needless once searches paused for writes. Calibration and graph jobs count as other threads, so a primary with one core often offers none.

## Admission

A router refused by the shortest queue of any node. A replica that lags has none, so nothing would be refused beside it. It now takes the queue of the node that it would select,
scaled by its own reads in flight since that report, so that a withdrawn queue is known to be gone.

A node that answers "behind" after 20 ms looks faster than one with a queue of 50 ms. Counting that answer as a wait of 500 ms was tried: it can idle a replica for 0.7 s after one short lag, and three overload
runs began with 2 s at 0.6 to 0.9 of the capacity (the cause was not isolated). For 1 s after such an answer, the node's reported lag counts instead.

## Between the event loops of a node

A direct client's search waited for its connection's loop while others idled. It now moves to a loop with at most half as many searches, if that saves 0.5 ms.
Six cores and 300,000 marketplace documents, on a quiet machine, in three alternating runs. **The later build also has faster searches**, so this is not the handover's gain alone.

| p99 in ms at a share of the closed-loop rate | 20% | 70% | 85% |
|---|---|---|---|
| Before | 17, 29, 7.5 | 32, 84, 12 | 49, 59, 13 |
| After | 5.9, 7.4, 15 | 8.2, 14, 19 | 6.7, 5.7, 18 |

## What stands in the way

- A router takes 56 µs for each search when it is saturated, 78 µs at 10,000 searches/s and 103 µs at 7,000, on one busy core without link-time optimization and with twelve nodes.
  Half is the kernel's, mostly two sends, and no function of its own has 4%, apart from `memmove`. By extrapolation, 40,000 searches/s take about three cores.
- A connection has one batch in flight, and each search of a batch queues again. 512 connections at 16,500 searches/s have 31 ms for each, which queues and waits for a position can use up.
- A costly search holds back the later replies of its connection, whichever node runs them.
