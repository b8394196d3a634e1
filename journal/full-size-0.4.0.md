# Where the time goes: the main job at full size, on commit a2431159

19.25M × 128 marketplace documents, which is what a disk of 24 GB holds. Three voters, two read replicas and a router, on virtual machines with 8 EPYC cores (the router has 4) and 32 GiB.
Traffic passes through tunnels that use those cores, and one link carried 372 MB/s. The hosts withheld up to 45% of a machine's CPU time ("stolen"), most from the primary. Each figure is one run.

`vecgraft bench spike --workload marketplace --clients router --capacity 2400 --load 3.4 --write-rate 15000 --connections 512 --relief-p99-ms 250` raised the searches from 1,200 to 8,160/s.
Ten replicas with 4 to 48 shards started 11 s later, at time 0. A script sampled the threads, disks and links of every machine. The checker found no wrong answer or lost write.

## Where the time goes

**The limit is 14 s:** 5.1 GB on the wire at 372 MB/s. The replica's own work, 5 µs for each document on 8 cores, is 12 s and could overlap it. The tunnels take cores too, so both cannot be reached at once here.

| Phase ends, s | Half | 90% | Last |
|---|---|---|---|
| The snapshot is chosen | 0.5 | 0.6 | 0.7 |
| The first stage has arrived | 35.1 | 45.4 | 47.4 |
| Indexes are built | 38.6 | 47.4 | 47.4 |
| The redo | 39.6 | 49.2 | 49.5 |
| **Serving** | **39.9** | **49.8** | **50.0** (3.6 times the limit) |
| All vectors are local | 106 | 121 | 122 |
| **Relief**, at a p99 of 250 ms. At 10 ms it never comes. | | | **119** (8.5 times the limit) |

| Machines | Computing | Stolen | Waiting | Disk busy | In; out, MB/s |
|---|---|---|---|---|---|
| New replicas, until 90% serve | 58% | 14% | 27%, for chunks | 1% | 129; 92 |
| The two old replicas, their donors, in the first 35 s | 94%, of which 6 cores search | 4% | 2% | 1% | 7; 170 |
| The primary, in those 35 s | 73%, of which 3.3 cores search | 25% | 2% | 7% | 5; 11 |
| New replicas in the second stage | 84% | 9% | 7% | 1% | 163; 126 |

The donors' export threads ran 0.15 cores and waited 1.5 in the run queue. Without any load, four replicas had taken 28 to 31 s from one donor. **The last three were on slower machines**: 27% stolen, against 6% for the first four.

| Requests | Offered/s | Within 250 ms | p50; p99, ms | CPU for each answer |
|---|---|---|---|---|
| Searches before the spike | 1,200 | All | 11; 133 | 8 ms |
| While the replicas sync | 8,160 | **236 to 550**, of an estimated capacity of 3,500 | 30,298 had no reply for 30 s | **24 ms** |
| In their second stage | 8,160 | 4,100 to 4,700 | 200 to 240; refused | 11.6 ms |
| After relief | 8,160 | 8,138 | 13; 159 | 7.4 ms |
| Writes, throughout | 15,000 | None; 4,900 to 11,000 were taken | 3,800; 4,900 | |

**So the machines are busy, and searches are what they are busy with.** 40,000 searches/s would need about 300 cores at full load.

## Searches

| State | Codes read | CPU | Limit, at 9 to 14 ns for each code |
|---|---|---|---|
| The first 100 s of filtered searches | 289,000 | 15.6 ms | |
| At the least effort, without writes | 66,000 | 4.8 ms | 0.6 to 0.9 ms |
| At the effort that calibration then chose, under writes | 100,000 to 115,000 | 6 to 8 ms | |

No function has over 10% of the samples. Code scans and traversals have about 45%, and selecting and checking matches about 20%.

| Filter, `k` = 10, 300 queries | Recall | Codes read | p50; p99, ms |
|---|---|---|---|
| `distant:0.2` | **0.952** (0.966 at 3M) | 260,000 | 12; 38 |
| `conjunction:0.2` | 0.956 | 330,000 | 16; 55 |
| `distant:0.05` | 0.965 | 179,000 | 9; 25 |
| `conjunction:0.05` | 0.963 | 208,000 | 14; 46 |
| `price:0.01` | 0.980 | 76,000 | 6; 20 |
| `price:0.2` | 0.988 | 25,000 | 3; 17 |

## Overload without a sync

9,000 searches/s for 40 s, on the first five nodes.

| Clients | Answered within 250 ms, /s | Slowest | Write p99 |
|---|---|---|---|
| Direct, 20 writes/s | 6,150 | 3.5 s | |
| Router, 20 writes/s | 5,070 of 7,400 | 6.4 s | |
| Router, 8,000 writes/s | 2,430 of 5,400 | 23 s | 1,165 ms; 88 before. Searches took 4 of the primary's cores. |

## Writes

Without searches and before the first delete sweep, the primary took 15,000 churn writes/s at a p50 of 63 ms and a p99 of 366 ms.
It ran `lookahead` on 2.7 cores, `pipeline` on 0.6, and `applier`, `graph-job` and `calibration` on 0.4 each, while `pipeline` waited 4.4 in the run queue and `applier` 2.5.
With the sweep, `graph-job` took up to 2.6 cores. Over nine minutes it took 12,300/s. A bulk load ran at about 20,000/s.

## A long sync

A replica on a link of 160 Mbit/s received its snapshot in 521 s, through two failovers that full disks caused. It redid **6.5M changes in 17.6 s**, and served.
