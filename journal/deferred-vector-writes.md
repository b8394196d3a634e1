# The applier takes no page fault for an absent vector

## Problem

Among 100 replicas of one core, [a few stayed in `CatchingUp`](swarm-of-any-size.md#after-the-cheaper-redo) for 12 s or more. The suspect was the applier's share of the core.

One pinned replica of 300,000 × 768 under 2,000 writes/s showed another cause. In its first seconds of serving, the applier used 0.8 and 1.6 s of system time, and lagged by up to 0.3 s.
Reused slots are scattered, and the first write to a huge page zeroes it. That took 2.8 ms on memory that the host had yet to back, and the table has 460 such pages.
The redo had the same cost, 7 to 17 s on separate machines, until it left absent vectors absent. That only moved the cost into `apply`.

## Options

| Option | Verdict |
|---|---|
| The second stage yields while the replica lags | Not built. The applier would take still more of the faults. |
| Leave the slot absent, as the redo does, and fetch it | Not built. A slot that is written while its chunk is in transit is missed. By calculation that hits most chunks at this size, and the next pass fetches them from the voters. |
| Small pages until a chunk arrives, then `MADV_COLLAPSE` | Not built. A background thread would copy while it holds the lock of the address space. |
| **Keep the vector on the heap, and install it with its chunk** | Chosen. The slot stays absent with its new fingerprint, as after a redo. |

A write is deferred if all 64 slots of its word are absent. The copies are at most an eighth of the absent slots, whose memory is charged and not yet resident.

An installing thread also took its fault under the word's lock, at a tenth of the core, where the applier could wait for it. It now touches the page first. The two changes were not measured apart.

With both, the applier's system time was 0.06 and 0.02 s. It was 0.15 s in a run without them whose memory was still backed.

## The question for separate machines

One machine cannot give 100 replicas a core each, and its memory is often backed already. So only 100 machines
can tell whether this cause explains all stalls, and whether the slowest replica now serves within 1.5 times a lone one's time.

## On separate machines

100 replicas at once, with the builds in turn; [Performance](../docs/performance.md#many-replicas) has the setup. A fresh huge page took 3 to 6 ms there.
The earlier build is 2be76fbd, so the two also differ in unrelated commits.

| Build | Median to serve, s | Slowest, s | Stalled in `CatchingUp` | Peak lag of a serving replica: median; p90; highest, s |
|---|---|---|---|---|
| After | 10.8 | 13.1 | 0 | 0.4; 0.9; 3.4 |
| Before | 10.0 | Over 29 | 3 | 4.1; 6.2; 8.5 |
| After | 10.9 | 15.2 | 0 | 0.3; 0.6; 3.1 |
| Before | 10.3 | 14.0 | 0 | 2.4; 4.7; 8.0 |
| After | 11.1 | 15.8 | 0 | 0.3; 0.6; 1.1 |

**The stalls were the visible part of a lag that all replicas had.** Most were caught up at their verification, began to serve, and then fell seconds behind. A busy node cannot forward to
such a replica. The measurement had checked the lag only once, and now records its peak.

The median to serve is 0.7 s later, and I did not find out why. The target of 1.5 times a lone replica's time is still missed, at 2.2 to 2.6. In a profile of one member the tunnel took 31% of the core,
fetching and relaying 33%, and index builds 18%. The slowest replicas in the waves and after the kills had a slow transfer and a redo of 5 to 8 s; one machine was among them in both runs.
