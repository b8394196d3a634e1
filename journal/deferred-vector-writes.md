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

One machine backs a page in under 3 ms, and the separate ones took about ten times as long. It also cannot give 100 replicas a core each. So only 100 machines
can tell whether this cause explains all stalls, and whether the slowest replica now serves within 1.5 times a lone one's time.
