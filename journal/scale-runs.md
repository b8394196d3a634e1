# Runs at scale

## Problem

More than 2^32 link words had never been tried. That needs 150M vectors, two nodes and the checker in
125 GB of memory, and a load that ends in about half an hour.

## Choosing the data

| Dimension | Memory for each node | CPU for each insert at 1M | Outcome |
|---|---|---|---|
| 32, with codes | 57 GB, computed | Not measured | Two nodes and the checker do not fit |
| 8 | 35 GB, computed | 234 µs | Too slow |
| 4 | 33 GB | 172 µs | Chosen. A row has 32 link words at any dimension. |

We expected a 4-dimension insert to be several times cheaper than one of 128 dimensions. It was not:
without codes, each of several thousand distances paid for choosing a kernel. Summing short L2 vectors
in line cut planning from 135 to 100 µs at 200,000 vectors, in one pair of runs. Batches of about 1,000
instead of 4,096 saved 17% of the planning time too, but no elapsed time, so we kept the default.

## Result

Nothing overflowed, and no cost grew faster than the data. From 15M to 150M, CPU for each insert rose
from 259 to 306 µs, and the load fell from 71,000 to 67,000 writes/s. Time-to-serve rose from 0.9 s to
between 7.1 and 8.1 s, of which verification is 1.1 to 1.2 s.

## What failed

`bench time-to-serve` with a disk-mode replica at 8M × 768 did not end within 220 s in three runs,
although each sync did. We suspected its final audit, which was wrong. Sampling each process's CPU time
in a run at 6M on 16 cores with AVX-512 showed no stall:

| Phase | Seconds |
|---|---|
| Restart of the primary, first audit, three raw copies, baseline | 26 |
| Sync | 11 |
| Hold, shortened from the default 60 | 15 |
| Digests and the final audit of 6.4M keys | 5 |
| Exact search for the recall of 4,000 answers, 83% of it in one matrix product | 43 |

The exact search grows with count × dimension: 680 CPU-seconds here, and by extrapolation about 1,700 at
8M with AVX2. With the default hold and that machine's syncs of 12 to 49 s, a run needs 170 to 220 s. So the
limit was probably just too short. We did not repeat it at 8M. A run at 6.7M with the default hold, on a slow host, had
finished its audit and was in that search when we stopped it after 150 s. `--recall-queries 500` saves three quarters
of the search.

## Restarts and faults at 20M × 128

All nodes shared one 32-core machine with other work. The documents had no filter fields.

**Restarts** (3035d47), with three voters of 16, 4 and 48 shards, at a load average of about 180. No node synced again, and recall was 0.984 or more.

| Event | Result |
|---|---|
| All restart after `SIGTERM` | A primary after 4.5 s; all vote 7.5 s later |
| All restart after `SIGKILL` | A primary after 4.1 s; all vote 6.7 s later |
| Rolling restart under 14,900 writes/s | Longest write gaps: 1.01 s and 1.12 s for a primary, 0.73 s for a follower, 0.14 s before the first |

A separate client measured the gaps by writing one key. `bench record` counts all keys in its expiry probe, so it reported that key as a violation.

**A checked history** (7bbf718): `bench faults --rows 20m --read-replicas 1 --diskless-read-replicas --no-disk-mode --recall-queries 500 --faults 10 --seed 31`,
with `--only` for kills, pauses, partitions, a planned failover, an emptied primary and a replaced read replica. It found no violation in 1.6 million
acknowledged writes at 14,700 per second, 144,000 searches and 85 million audited keys. Recall was 0.987 to 0.988, and the four timed failovers took 0.9 to 1.2 s.
A rejoining follower delayed a write by 755 ms.

The same with `--seed 54` at 638b543 found no violation in 1.9 million writes at 14,700 per second. The four timed failovers took 0.5 to 1.2 s, and a cut link delayed a write by 819 ms.
