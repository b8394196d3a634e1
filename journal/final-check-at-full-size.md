# The final check at full size

## The questions

1. Does the final code keep P1 to P5 with 18M documents on separate machines, while replicas join, and nodes are killed, paused, cut off, lose power, or return with an
   empty or an old disk? [The last history](faults-at-full-size.md#a-history-under-faults) had no old disk and compared no final answers.
2. What recall has each class of the marketplace workload after that churn?
3. What does a search cost in a spike now, and does each get a reply within 1 s?

One machine cannot answer them: it lacks the memory for the copies, separate links, and the cores. The first two need three voters, two replicas, a machine for the client and
the router, and space for the old disks. The third needs ten more replicas, for its last minutes.

An independent tester (a model) ran commit 88992a60 on 8-core machines with AVX-512 and 32 GiB. Commit 850183b1 had loaded the 18M × 128 marketplace documents, which the writes
raised to about 19M. One voter's machine was replaced before the runs, because its host withheld a third of the CPU time. Each run was made once. Together they took 49 core-hours.

## A history under faults

`bench record --workload marketplace --write-rate 5000 --search-rate 150 --recall-queries 500 --seconds 660 --recovery-seconds 300` ran on three voters, two replicas and a router.
Every restart drew a shard count from 4 to 48.

**It exited with 0, and found no violation** in 3.02M acknowledged writes, 53,000 with an unknown outcome, 806,000 searches, 676,000 reads, 50,551 comparisons of digests, 2,442 of
final answers, and an audit of all keys on all five nodes. No node rebuilt its graph. The checks ended 8 minutes after the load, of which 100 s were a wait for the last voter.

| Second | Fault | Writes stopped for |
|---|---|---|
| 10 | Two empty replicas start, with 4 and 48 shards | |
| 20 | The primary is paused for 5 s, during those syncs | 1.2 s |
| 36 | The primary loses power | 0.9 s |
| 60 | All voters lose power, while the replicas fetch their vectors | 22.8 s |
| 121 | The primary and a replica are cut off from the other nodes | 1.1 s |
| 134, 590 | The router is killed | |
| 139 | The primary receives nothing from other nodes, but can send | 1.7 s |
| 163 | One follower is cut off. After 6 s of writes the other is killed, and returns with a disk that lacks them. For 35 s the two reach only each other, and elect nobody. | 36.8 s, until they reach the primary |
| 213 | The primary is killed | 0.4 s |
| 259 | The primary is killed, and returns with its disk of 20 minutes earlier. It fetches a snapshot, and votes 150 s after its start. | 0.4 s |
| 263, 285 | The replicas are killed, and return with disks that are 21 minutes and 16 s old. The first fetches a snapshot, and the second resumes. | |
| 451 | The primary is paused for 5 s, while that voter has not rejoined | 5.2 s |
| 576 | The primary is killed, and its disk emptied. It votes after 181 s, of which the checkpoint took 128. | 0.6 s |
| 600 | A replica receives nothing from two voters and the clients for 8 s | |

Several planned failovers selected the primary for the next fault.

- **Power loss** dropped only unsynced writes of `log/`, which had a mount of its own. The other files kept theirs.
- **The two older disks** were whole directories of the stopped nodes, written by 850183b1, which waited on other machines.
- **The two newer disks** were copies of all files but `checkpoint/`, taken while the node was paused. The sizes and times of the files in `checkpoint/` had not changed at the rollback.

**A second checker,** with a client of its own, incremented one counter through each node and the router, and read all counters on each. It also recomputed the distance of each hit, and compared hits
with an `HMGET` in the same transaction. It found no violation in 13,561 acknowledged increments, 124,000 reads and 18,000 searches. In a small rehearsal it found a planted decrement.
Its counters were fields of one existing key, because `bench record` counts all keys.

## Recall

The first column is from the history, whose samples are the same queries on six processes. Each of them had 0.9895 to 0.9909 without a filter, and 0.9957 to 0.9967 with one. The second is from
`bench search --workload marketplace --rate 1000 --seconds 20 --recall-queries 1500` afterwards, which exited with 0.

| Class | Under writes and faults, K = 10; 100 | Afterwards | Its queries |
|---|---|---|---|
| Unfiltered | 0.990; 0.988 | 0.990; 0.985 | 1,113; 299 |
| Unrelated | 0.988; 0.979 | 0.980; 0.974 | 54; 28 |
| Correlated | 0.999; 0.994 | 0.996; 0.995 | 273; 138 |
| Independent | 0.991; 0.989 | 0.995; 0.990 | 275; 143 |
| Opposed | 0.998; 0.995 | 0.995; 0.995 | 267; 138 |
| Conjunction | 1.000; 0.995 | 0.995; 0.993 | 132; 134 |

A search read 88,000 codes and 131 vectors. 7% of the searches counted a vector scan, where [the earlier run](faults-at-full-size.md#recall) had 0.1%. That was not examined.

## A spike

The command of [run D](faults-at-full-size.md#spikes), with ten new replicas of 4 to 48 shards. It exited with 0: no wrong answer or lost write. It warned that the p99 of its own send delay was 16 ms.

| | D | F |
|---|---|---|
| Searches offered, /s | 16,500 | 16,500 |
| Within 250 ms before the replicas start, /s | 6,500 | 5,800 |
| The same while they sync | 5,000 to 6,500 | 4,900 to 5,500 |
| The same once all serve | 14,800 to 15,900 | 16,100 to 16,400 |
| The slowest reply, until the replicas serve; later | 0.72 s; **1.7 s** | 0.71 s until the first serves; **14.2 s** |
| Half; 90%; all of the replicas serve, s (the limit is 13) | 35; 40; 73 | 27; 50; 63 |
| Write p99 before; at the peak; afterwards, ms | 118; 504; 1,064 | 49; 128; 753 |
| Failed writes | 0 | 0 |
| Codes for each search | 84,000 | 87,000 |
| New replicas in their first 15 s: computing; stolen; idle, % | 66; 16; 18 | 58; 21; 20 |

Relief came after 62 s, and no search failed from 52 s on. Four of the five slowest replicas lost 38 to 47% of their CPU time to their hosts in the first 15 s.

**Not every search had a reply within 1 s.** From 36 s on, 74 of 565 intervals of 100 ms had a slower one, and 6 had one of over 5 s. The p99 after relief was 264 ms.
The slow logs still held two of them: 8.2 s for a search with a conjunction on a new replica that had 30% of its vectors, and 2.4 s for a filtered search on the primary.
That replica answered `INFO` throughout, lagged by under 0.4 s and lost 2% of its CPU time, so it did not stall as a whole. The cause is unknown.

One lead: 0.04% of that replica's searches were traversals with vectors, which need a holder, and the holders were saturated. That does not explain the search on the primary.
