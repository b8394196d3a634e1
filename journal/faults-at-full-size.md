# Faults, recall and backups at full size

## The questions

1. Does a cluster of 18M documents keep P1 to P5 on separate machines, while nodes are killed, paused, cut off and lose power? No such history has passed yet.
2. What recall has each class of the marketplace workload at that size, and can calibration still make searches exact?
3. Does a restored backup of that size equal its source at one position?
4. Does every search get a reply within 1 s in a spike, also when a donor or the primary is killed at the peak?

One machine cannot answer them: it lacks the memory for the copies, separate links, and the cores. The first three need three voters, two replicas and a
machine for the client and the router. The fourth needs ten more replicas, for its last minutes.

All runs had 18M × 128 marketplace documents on 8-core machines with AVX-512 and 32 GiB, whose hosts withheld 2 to 58% of the CPU time. Each ran once, and none
alternated with 0.4.0. Together they took 51 core-hours.

## Backups

[The restored backup equals its source](bugs/restored-digest-differs.md).

## Recall

`bench search --workload marketplace --rate 1000 --seconds 20 --recall-queries 1500` on commit dd204213 gave the first column: the first queries after a load and a restart.
The second is from the history below. A search read 88,000 codes, and 0.1% of them scanned vectors.

| Class | First queries, K = 10; 100 | Under writes and faults | Its samples |
|---|---|---|---|
| Unfiltered | 0.990; 0.986 | 0.990; 0.995 | 2,770; 12 |
| Unrelated | 0.987; 0.983 | 0.963; **0.959** | 146; 72 |
| Correlated | 0.995; 0.995 | 0.993; 0.995 | 570; 300 |
| Independent | 0.993; 0.988 | 0.991; 0.989 | 570; 300 |
| Opposed | 0.993; 0.997 | 0.991; 0.996 | 528; 300 |
| Conjunction | 0.998; 0.994 | 1.000; 0.991 | 162; 270 |

The samples of the second column are the same queries on six processes, so they rest on a sixth as many. After 5M writes, the farthest sixth of 1,500 queries had
0.968 ± 0.005. The effort fell to its least level within a minute of the first queries, and did not change in the next 30 minutes. No topic appeared, so these runs did not
exercise [the fix of that collapse](bugs/hard-topic-makes-searches-exact.md).

The writes are probably not why unrelated queries fell. At 4M and the least effort, 600 of them had 0.987 and 0.993 before 1.5M writes, and 0.986 and 0.992 afterwards. But the first column was measured one level above the least
effort, at which 19.25M had [0.970 and 0.971](far-hits.md#at-19m). The second is within 0.011 of that, on 24 and 12 distinct queries. A hard margin that is wider by a tenth gained 0.001 and 0.005 at 4M, and
doubled the codes of ordinary searches at K = 100, so it was not kept. The first queries at 4M had at least 0.989 in every class.

## A history under faults

`bench record --workload marketplace --write-rate 5000 --search-rate 150 --seconds 370` ran on three voters, two replicas and a router. The nodes began on dd204213, and
restarted on 5f4f3c5a. The faults: two pauses of the primary, two power losses and one kill of voters, two kills of replicas, one with an emptied disk, a partition, a one-way
partition, and a kill of the router. A power loss dropped only unsynced writes of the log. No disk was rolled back, because none had room for a copy.

The checker found **no violation** in 1.87M acknowledged writes, 541,000 searches, 446,000 reads, 32,000 comparisons of digests and an audit of all keys on all five nodes.
It still exited with 1, and compared no final answers: [it waited for a constant position](bugs/checker-waits-for-constant-position.md).

Three failovers stopped writes for 1.1 to 1.2 s. A pause of 5 s had no failover, because one follower had just left the group: its log had a mount of 8 GB, which
the reserve for a checkpoint had filled.

## Spikes

Commit f37c1e4d, with the command of [the earlier runs](full-size-0.5.0.md#where-the-time-goes), 1,536 connections and 15,000 writes/s. In E, a donor was killed 7 s after the
replicas had started, and the primary 10 s later. Both restarted. The checker found no wrong answer or lost write in either run.

| | D | E |
|---|---|---|
| Searches offered, /s | 16,500 | 13,200 |
| Within 250 ms before the replicas start, /s | 6,500 | 3,000 |
| The same while they sync | 5,000 to 6,500 | 2,600; with one node lost 1,700; with two 700 to 1,100 |
| The same once all serve | 14,800 to 15,900 | 7,800 to 8,400 |
| The slowest reply, until the replicas serve; later | 0.72 s; **1.7 s** | 0.71 s; 0.74 s |
| Half; 90%; all of the replicas serve, s (the limit is 13) | 35; 40; 73 | 42; 62; 68 |
| Write p99 before; at the peak; afterwards, ms | 118; 504; 1,064 | 102; 295; 1,483 |
| Failed writes | 0 | 2,271 with an unknown outcome, at the kill |
| Codes for each search | 84,000 | **485,000** |
| New replicas in their first 15 s: computing; stolen; idle, % | 66; 16; 18 | |

No sync began again in E. The last replica of D lost half of its CPU time to its host.

**E had half of the capacity before any fault.** The most frequent query, 7% of all searches, had begun to scan the cells: 5.6M codes and 75 ms. The scan was needed, since
traversals of any width found 74 of its 100 neighbors. Calibration exempted a query from its scan only if a traversal found 80. So an exemption was refused exactly where the scan mattered.

Fifteen nodes were saturated at 16,500 searches/s in D: a replica spent 3.3 to 6 ms on a search. The primary had 8 to 13% of its cores idle, spent 3.0 on `lookahead`, and
still ran up to 1.2 cores of routed searches.

## Unfiltered searches against SymphonyQG

`scripts/compare_search.py` on 500,000 × 768 of `text`, 8 cores of an otherwise idle machine, 3 s for each measurement, alternating. The third run of 14999ac0 did not end
within its limit of 200 s, and was not examined.

| | a2431159 | 14999ac0 |
|---|---|---|
| Default: searches/s | 9,300; 15,400; 19,100 | 7,200; 6,600 |
| Recall | 0.991; 0.985; 0.985 | 0.991; 0.991 |
| Codes for each search | 7,200; 4,800; 4,800 | 17,100; 17,100 |
| To SymphonyQG at that recall | 1.34; 0.89; 0.89 | 0.99; 0.91 |
| Tuned to 0.95: searches/s | 51,700; 51,200; 56,900 | 44,200; 50,000 |
| To SymphonyQG | 0.58; 0.55; 0.59 | 0.51; 0.63 |

At equal recall the default is a quarter slower than 0.4.0. 2.7% of its searches scan, which lifts their recall from 0.87 to 1.

## AArch64

The tests of `crates/distance`, which compare the NEON kernels with the portable ones, pass under `qemu-aarch64` with Rust 1.94. So do the unit tests of `crates/memory`.
Its test of resident memory fails there, and was not examined.

## 3M × 768

[The figures](../docs/performance.md#at-3-million-documents) are from an otherwise idle machine, except that the host delayed the third run of 0.4.0. The section `sync` gave none:
all six runs, on both commits, reached a limit of 134 to 162 s after the sync and its hold period had ended. [Its final check was slow](bugs/sync-benchmark-checks-for-minutes.md).
