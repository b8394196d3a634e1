# The critical path of a sync with fields

## Problem

With the marketplace's fields, time-to-serve was 2.1 to 2.6 times the first stage's time on the wire, against a target of 1.15. The redo had
taken over half of it before it [left absent vectors absent](parallel-apply.md), and the cost of [cells](cells.md) was unknown.

## Where the time goes

4.5M × 128 at 10 Gbit/s under 15,000 writes/s and 2,000 searches/s, on an idle EPYC. The primary has 16 hardware threads, of which the workload
takes 13, and the replica 12. One run, from samples at 500 Hz:

| Phase | Seconds | Busy threads of the replica | Limit |
|---|---|---|---|
| Start | 0.08 | | |
| Documents arrive | 0.85 | 6 | The donor's share of its cores: 3.5, half of it for the export |
| Links and codes arrive; filter indexes are built | 0.55 | 12 | The replica's cores |
| The rest of the filter indexes | 1.0 | 12, and for the last 0.4 s under 6 | The same; a segment is one task of 0.9 s |
| Cell members and sketches | 0.12 | 4 | |
| Redo; verification; catching up | 0.09; 0.05; 0.03 | 5 | |

**The redo is 3%, and the filter indexes are the limit.** The replica used 5.0 µs for each document, 3.4 of them for those indexes, while the wire takes
0.24 µs. So 1.15 times the wire needs over 20 hardware threads even with a perfect overlap. Cells cost 0.12 µs.

## Changes

| Change | Gain by itself |
|---|---|
| Cell members and sketches are built once documents and links are complete, and the redo updates them as `apply` does. Links come before most codes. | The verification fell from 0.13 to 0.16 s to 0.05 s. With 12 threads the work only moves, so time-to-serve did not change. |
| A posting is added with `insert`. `try_push` scanned the dense container of a length's rows for its maximum. | 4% of the replica's samples |
| A term batch is in huge pages. The heap has none, and a read of a fresh page before its first write costs a second fault and an interrupt on every core. | Page faults and those interrupts were 9% of them |
| A segment's build reads each document's fields once, and computes a row's fingerprint while it has the row's terms. | 6% of them. With the two rows above, one restore of 1.1M documents on a busy machine indexed in 2.2 µs for each instead of 4.4. |
| Transfer threads have niceness +5 instead of +10, [from 8 cores on](swarm-of-any-size.md#after-the-cheaper-redo) | On a saturated replica the vectors took 3.1 s instead of 4.6 s, for 1.9 s on the wire (one run each). |

## Not built

| Option | Why not |
|---|---|
| Serve before the `TEXT` index is built, which is half of the CPU time | Text searches would fail on a node that reports `serving`, and the build would take its cores during the spike |
| Chunks of documents by segment, so that indexing needs no barrier | It would use the 6 idle threads of the first phase, a fifth of the time. But a document that moves to another segment during the transfer can be missed, and a patch cannot restore it. |
| Split the values into terms on arrival | The same gain without that fault, for about 150 bytes of temporary memory for each document. The next step. |
| One task for each field of a segment | It shortens the last 0.4 s, which matters only below 10M documents |
| Redo and verification during the transfer | Together 5% of the time. A relay would have to send a store that is being redone. |

## A backlog

A saved log of churn at 4M documents, replayed in one process on six threads of a busy machine. A change has 900 to 970 bytes and about 70 link edits.

| | CPU for each change | Of it on one thread |
|---|---|---|
| Redo | 12 µs | |
| `apply`, before | 24 µs | About 3.4 µs |
| `apply`, after | 22 µs | About 1.3 µs |

The rows of `apply` are one pair of runs, without the zeroing of fresh pages. The last column is an estimate from the samples of serial functions. They, and the read of the log, are the likely reason that 12 cores were a third busy.

- The deltas of a run are merged range by range, and each range keeps its edits, its old links and their Bloom filter. Two concatenations of all edits and two scans of them are gone.
- The merge no longer removes overwritten edits. They are applied in order, and their old values are equal.
- Sketch columns are updated in parallel, and the next batch is read from the log during a run.

**The target of 300,000 changes/s is not shown.** Through the stream, a paused replica of 700,000 documents on 12 threads caught up at 85,000, 89,000 and
156,000/s, at a load average of 65 to 85 on 32 cores. That size has only three segments, so few filter tasks. No run had an idle machine, and none a backlog of 9M.
