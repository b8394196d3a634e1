# Runs of versions 0.1.0 and 0.2.0, and their missed targets

All figures are from shared AMD EPYC virtual machines, on the synthetic `catalog` data unless stated.
[Benchmarking](../docs/benchmarking.md) describes the commands and what they check. A cell lists every run. `baseline` is
commit 42c0387, the first that ran at full size.

The first two sections describe 0.2.0. Unless marked, the later ones were measured on 0.1.0, which
served only once it had every vector and used a lower default search effort.

| Mark | Machine |
|---|---|
| A | 32 Zen 5 hardware threads with AVX-512, otherwise nearly idle. Its speed drifts by up to 50% within a minute. |
| A2 | A slower machine of that type: SymphonyQG has 0.7 of its rate on A |
| B | One of those, while other jobs used its other cores and its disk, or its host withheld 5 to 30% of its CPU time |
| C | 32 cores of an older EPYC with AVX2 only, otherwise idle |
| D | Separate machines of 2 to 8 cores, whose network runs through tunnels on those cores |

## Two-stage sync

`vecgraft bench time-to-serve --rows 3m --dimension 768 --fields --link-mbit 10000 FLAGS` on machine A, offered 15,000
writes/s, with three runs of each version in turn. The raw copy takes about 8 s. No answer was wrong.
In two runs of each version in the first set, the generator's send delay passed its 2 ms limit at p99, by 0.5 ms at most.

| Flags | Measure | 0.2.0 | 0.1.0 |
|---|---|---|---|
| `--hold-seconds 5 --recall-queries 500`, with 2,000 searches/s | Time-to-serve | 1.69 s (1.68 to 1.76): 0.21 of the raw copy; the target of 0.15 is **missed** | 13.2 s (13.1 to 13.5) |
| | All vectors local | 13.4 s (12.3 to 13.6) | At the first answer |
| | Replica's search p99 at first | 51 ms (36 to 59) | 33 ms (32 to 39) |
| | Writes/s sustained | 15,000 | 15,000 |
| `--distribution text --shards 16:48 --voter-cores 0-15 --replica-cores 16-31 --search-rate 5000` | First answer | 3.3 s (2.8 to 4.6) | 16.9 s (16.5 to 22.2) |
| | All vectors local | 18.7 s (17.4 to 20.5) | At the first answer |
| | Writes/s sustained | 9,400 (8,600 to 12,100) | 14,300 (9,400 to 15,000) |

The `text` load overloads the 16-core primary, which is also the only holder. While the replica lacked vectors, it answered
3,500 to 4,800 of the 5,000 searches/s with a p99 of 1.4 to 4.2 s, so those first answers do not count as time-to-serve.

## Default searches

Searches for each CPU second through the socket on machine B, with recall@10. The text sets are PyPI and npm package
descriptions, with package names as queries. [The journal](recall-convergence.md) has the method.

| Data | 0.2.0 | 0.1.0 |
|---|---|---|
| all-MiniLM-L6-v2, 500,000 × 384 | 5,100 at 0.981 | 7,060 at 0.969 |
| all-mpnet-base-v2, 250,000 × 768 | 2,770 at 0.988 | 3,080 at 0.971 |
| `catalog`, 1M × 128 | 4,340 at 0.977 | 5,280 at 0.977 |

## Time-to-serve

`vecgraft bench time-to-serve FLAGS`, 128 dimensions, under 15,000 fsynced writes/s on a lone primary and
checked searches on each node. Every replica had the primary's digest, and no answer was wrong. Lag and
search rate were checked for 1 to 10 s, and for the default 60 s in one run at 20M. Ratios are to the raw
copy time in the same run. Snapshots were 4 to 14% larger than the raw bytes, because they include unused slots.

| Flags | Machine, cores | Time-to-serve | Ratio | Target |
|---|---|---|---|---|
| `--rows 20m --shards 4:48` | A, 32 | 1.51, 1.74, 1.22 s | 0.89, 1.58, 0.76 | 2 |
| `--rows 20m --shards 16:48,16:4` | A, 32 | 1.63, 1.73 s; 1.44 s | 1.10, 1.01; 0.81 | 2 |
| `--rows 20m --shards 16:48 --binary B`, alternating with `baseline` | A2, 32 | 2.23, 2.76, 2.21 s | 1.14, 2.21, 1.60 | 2: **missed** once |
| `baseline` in those runs | A2, 32 | 2.89, 2.82, 2.73 s | 1.64, 2.60, 1.72 | |
| The same flags, alternating with `baseline`; the host withheld CPU time in the first two pairs | C, 32 | 4.08, 6.16, 3.19 s | 3.3, 6.7, 2.9 | 2: **missed** |
| `baseline` in those runs | C, 32 | 3.73, 3.32, 3.22 s | 3.5, 3.4, 2.6 | |
| `--rows 20m --shards 4:48` | C, 32 | 3.23 s | 2.3 | 2: **missed** |
| `--rows 8m --voters 3`, data directories in memory | A, 32 | 0.64, 0.79, 0.76 s | 1.99, 1.91, 1.75 | 2 |
| `--rows 20m --link-mbit 10000 --voter-cores 0-15 --replica-cores 16-31` | A, 32 | 12.2 s | 1.11 | 1.15 |
| `--rows 5m --replicas 8 --link-mbit 2000 --voter-cores 0-9 --replica-cores 14-31` | A, 32 | 17.7, 17.5 s | 1.32, 1.29 | 1.5 |
| `--rows 1m --voters 3 --replicas 8 --link-mbit 2000 --voter-cores 0-15 --replica-cores 20-31` | A, 32 | 3.81 s | 1.40 | 1.5 |
| `--rows 1m --replicas 32 --link-mbit 1000 --search-rate 500 --voter-cores 0-7 --replica-cores 11-31` | A, 32 | 10.9 s | 1.95 | 2 |
| The same with `--voters 3 --voter-cores 0-11 --replica-cores 15-31` | A, 32 | 12.4 s | 2.35 | 2: **missed** |
| `--rows 1m --voters 3 --link-mbit 1000 --kill-voter-after 2.8` | B, 8 | 6.60, 6.43 s | 1.03, 1.00 of the undisturbed time | 1.3 |
| 16 two-core replicas at once, 1M, 5,000 writes/s, 400 Mbit/s; raw copy by `iperf3` | D | 23.9, 25.8, 27.1 s | 1.77, 1.88, 1.95 | 2 |
| The same on uncapped links, whose raw copy took 2.1, 2.1 and 5.2 s | D | 9.5, 9.7, 8.8 s | 4.5, 4.6, 4.2 of the median | 2: **missed** |

- **Loopback** is limited by the CPU time of both sides, about 25 s at 20M. The raw copy took 1.1 to 1.8 s
  on machine A. It uses 16 of the 32 threads, which is why a sync can beat it. Machine C computes codes
  more slowly, and shows no gain over `baseline`. A rebuild takes 325 s on 16 cores of machine B.
- **With 32 replicas** the link allows 1.4, because the stream takes a fifth of it. The rest is CPU: the
  replicas need 14 cores just to follow the stream and answer searches. The runs with 8 and 32 replicas
  kept the replicas' logs in memory.
- **On uncapped links** the replicas' two cores, which also run the tunnel and relay, were 1 to 6% idle.
  Without a tunnel, one replica on two cores serves 1M vectors after 1.3 s at 10 Gbit/s.

| During a sync, machine A unless marked | Result | Target |
|---|---|---|
| Replay of 9.57M changes from a 7.3 GB log, 16 cores: `--rows 4400k --link-mbit 210 --priority-queue --write-rate 22000` | 1.40M changes/s; the disk allows 2.4M. On 8 cores of machine B at a load average of 110: 0.44M. | 1M/s |
| Replica's peak memory, to its steady state | At most 1.01 at 20M; 1.05 with that backlog, and with 32 replicas | 1.1 |
| Donor's growth | 117 to 143 MB on loopback at 20M; 42 to 72 MB with capped links and 1 to 32 replicas | 256 MB |
| The same with a replica stalled over five checkpoints (B): `--rows 1m --link-mbit 2000 --pause-replicas 75` | 175 MB | 256 MB |
| Primary's stream traffic with 1, 8 and 32 replicas (B) | 15, 26 and 26 MB/s | Level |
| New replica's searches/s in its first 5 s, to its later rate: `--saturate-replicas` | 76 and 102% at 20M; 86 to 134% in seven runs at 3M (B). The mean is 100%, and later windows vary from 90 to 114%. | 90%: **missed** in two of nine runs |

The primary's p99 in milliseconds before, during and after a sync, from the runs above. The target is 1.5
times the first figure and no stall over 50 ms, and every row **misses** it.

| Case | Searches | Writes | Slowest search; write |
|---|---|---|---|
| One replica, 20M, 10 Gbit/s | 0.66, 1.7, 1.4 | 3.3, 11, 35 | 46; 23 |
| 8 replicas | 1.3, 3.0, 1.7 | 9.1, 33, 14 | 22; 59 |
| 8 replicas, second run | 1.0, 5.2, 6.9 | 6.6, 50, 49 | 25; 76 |
| 8 replicas, three voters | 0.85, 1.5, 1.3 | 7.8, 16, 12 | 4; 22 |
| 32 replicas | 2.0, 7.6, 4.0 | 23, 26, 21 | 12; 46 |
| 32 replicas, three voters | 1.5, 3.6, 12 | 30, 34, 19 | 7; 62 |

Pacing holds the link's queue at 0.2 to 0.7 ms. Latencies often stay as high after the sync, so part of the
rise comes from the nodes sharing one machine. With three voters the chunks come from a follower, whose own
clients were not measured. A replica that syncs on the primary's own cores raises the write p99 to between
22 and 103 ms.

### Against a rebuild and other stores

500,000 × 128 over loopback on 8 cores of machine B, without a write load, from the start of the replica
to its first search result.

| Replica | Seconds | Command |
|---|---|---|
| vecgraft | 0.30, 0.15, 0.23 | `vecgraft bench time-to-serve --rows 500k --write-rate 10` |
| vecgraft, forced rebuild | 11.3 | The same with `--replica-flags "--failpoints renumber"` |
| pgvector 0.8.1 on PostgreSQL 18.6, base backup | 2.3, 1.1, 1.1 | `scripts/measure_peer_sync.py pgvector` |
| Redis 8.8 vector set, unquantized, diskless sync | 9.3, 7.7, 9.6 | `scripts/measure_peer_sync.py redis` |

![Total searches per second as two replicas join](../docs/images/replicas-join-spike.svg)

The primary answers 6,000 searches/s, and two saturated replicas share 4 cores. They serve after 1.5 s
with the graph copied and after 48 s with a rebuild. `scripts/plot.py spike` draws the output of
`vecgraft bench time-to-serve --rows 500k --replicas 2 --link-mbit 2000 --write-rate 1000 --search-rate 6000 --saturate-replicas`.

## Searches

Recall@10 = 0.950 on 16 cores, alternating, on the same vectors and 5,000 queries. vecgraft is
measured through the socket by `vecgraft bench search --connections 128 --ef N --epsilon E` on other cores, with
`N` 48 at 128 dimensions and 32 at 768; `--target-recall 0.95` in place of `--epsilon` finds `E`. `baseline` has its
own lowest `EF_RUNTIME` on the same graph. The peers run in-process on batches of queries, in huge pages. SymphonyQG
(rabitqlib 0.9.0, degree 32, 8-bit vectors at 768 dimensions) cannot take writes. hnswlib 0.8.0 has M = 16.

The table's vectors are synthetic. On 250,000 all-mpnet-base-v2 embeddings of package descriptions (768 dimensions, four cores of a busy
machine), version 0.1.0 answered 24,400 to 27,300 searches/s, which is 0.60 to 0.67 of SymphonyQG's 40,900.

Cells give thousands of searches/s. Each row has its own set of vectors. The target is twice SymphonyQG, and the floor four times hnswlib.

| Data, machine | Peer | 4 shards | 48 shards | `baseline` | Ratio to the peer |
|---|---|---|---|---|---|
| 20M × 128, A | SymphonyQG: 70, 76, 109, 94 | 124, 145, 180, 151 | 112, 141, 164, 131 | | 1.39 to 1.89: **missed** |
| 20M × 128, A2 | SymphonyQG: 59, 61, 61 | 90, 82, 76 | 101, 93 | 58, 52; 56 against 89 after a restart | 1.25 to 1.72: **missed** |
| 3M × 768, A | SymphonyQG: 104, 85, 91, 84 | 178, 151, 159, 148 | | | 1.71 to 1.78: **missed** |
| 3M × 768, A2 | SymphonyQG: 72, 68, 71, 73 | 139, 158, 156, 164 | 123, 118, 120, 127 | 93, 98, 92, 96 | 1.69 to 2.32: **missed** in five of eight |
| 20M × 128, A | hnswlib: 14.8, 17.5, 14.8 | 145, 138, 170 | 156, 181, 183 | 103, 110, 139 | 7.9 to 12.4 |
| 3M × 768, B | hnswlib: 8.7, 7.2, 7.6 | 168, 56, 141 | 165, 75, 87 | 121, 94, 92 | 7.8 to 19 |

The p99 was at most 3.2 ms on machines A and A2. On machine B it was 1.9 to 4.1 ms in the three fast runs and 8.6 to 11.2 ms in
the three slow ones, which **misses** 10 ms once. On machine C, while its host withheld CPU time, the ratio to hnswlib at 20M was 6.9, 3.6 and 2.8.

A search at 20M reads about 4,000 random cache lines. `experiments/traversal/random_reads.c` reads that
many in 28 to 37 µs on 16 cores; a search takes 89 to 143 µs. It spends 45% of that waiting for
memory, 26% in the rest of the traversal and 13% in the kernel.

![Recall against searches per second](../docs/images/recall-throughput.svg)

| 16 cores, one run unless listed | 20M × 128, machine A | 3M × 768, machine B | Target |
|---|---|---|---|
| Recall@10 = 0.99: `--ef 128` | 55,200 searches/s | 92,200 | |
| Recall@100 = 0.95: `-k 100 --ef 212` | 45,500 | 56,000 | |
| Default settings | 79,600 at recall 0.981 | 76,900 at 0.978 | |
| The same with `--rate 40000` | p99 0.9, 1.2, 1.1 ms. Machine C: 2.5, 2.1, 2.3 ms. | | 2 ms: **missed** on machine C |
| The same at twice the sustainable rate | 106% of the closed loop; memory level | 106%; memory level | 90% |
| 48 shards, to 4 shards | 0.87 to 1.31 in the table above | 0.61 to 1.35 there; 1.03, 1.26, 1.03 with a new process for each run | Within 10%: **missed** in both directions. Two processes with 48 shards each differed by 24%. |
| A replica's searches/s while it follows 15,000 writes/s, to its rate without | 0.93, 0.95, 0.95 | 0.96, 1.04, 1.00; with a quarter of the CPU time withheld, 0.84, 0.81, 0.77 | 0.95: **missed** narrowly at 20M, and on the contended host |
| Its cores for following; lag p99 | 0.24; under 1 ms | 0.37; under 1 ms | 0.5; 50 ms |
| 1, 2, 4, 8 and 16 cores | Machine B, to 8 cores, best of two: 6,300, 12,200, 25,000, 45,200. That is 0.17 to 0.30 of the rate that random reads allow. | 8,300, 13,600, 25,600, 61,300, 123,300; with up to 19% withheld, 8,600, 15,600, 24,500, 38,900, 53,400 | Near it: **missed** |
| AVX2 kernels, to AVX-512: `VECGRAFT_INSTRUCTION_SET=avx2` | Machine B, 6 cores: median 0.92 of seven pairs (0.77 to 1.0) | | |

Whole runs without and with `--write-rate` differ too much to show the cost of following: 0.70, 1.22 and 0.98 at
20M. So `experiments/toggle_writes.py` switches the writes on and off every half second during one search run, and each
figure covers 10 s. The primary has other cores of the same machine. Applying takes 1.5% of 16 cores, and searches
spend an estimated 2% on documents that changed while they ran.

At 768 dimensions a search spends 53% of its time in the traversal, 19% in the kernel and 10% in re-ranking.

### Filters

`vecgraft bench filters --address PRIMARY,REPLICA` at 20M × 128, with a 16-shard primary and a 24-shard
replica on the same 8 cores of machine B, and 8 connections in a closed loop. Cells give searches/s, p99
and recall@10 on 500 queries; bold figures **miss** the 10 ms target. Each is one run of 0.3 to 1 s. The
percentage is that of the documents that match a NUMERIC filter. These figures are from version 0.1.0. At 3M and equal
effort, today's searches take 0.4 to 0.7 of its CPU time with tags of other categories or under 1% matches, and up to 1.3
with broad filters. The distant 10% filter has an extrapolated p99 of 15 to 25 ms at 20M.

| Filter | Fresh, replica | After a turnover, primary | After a turnover, replica |
|---|---|---|---|
| None | 20,900, 1.6 ms, 0.976 | 9,200, 2.5 ms, 0.972 | 10,200, 2.2 ms, 0.972 |
| 50%, independent | 7,300, 3.4 ms, 0.978 | 6,200, 3.3 ms, 0.981 | 5,400, 3.9 ms, 0.981 |
| 50%, with the query's category | 10,100, 2.5 ms, 0.983 | 6,900, 3.4 ms, 0.983 | 6,000, 3.8 ms, 0.983 |
| 50%, without it | 3,300, 8.0 ms, 0.971 | 3,200, 7.5 ms, 0.978 | 3,000, 8.0 ms, 0.978 |
| 10%, independent | 4,500, 7.8 ms, 0.971 | 3,700, 7.3 ms, 0.972 | 3,500, 7.6 ms, 0.972 |
| 10%, with the query's category | 5,700, 5.4 ms, 0.990 | 3,200, 8.7 ms, 0.989 | 3,500, 8.2 ms, 0.989 |
| 10%, without it | 1,800, **10.9 ms**, 0.970 | 1,300, **16.9 ms**, 0.986 | 1,500, **15.5 ms**, 0.986 |
| 1%, independent | 2,100, 8.6 ms, 0.972 | 2,100, 8.9 ms, 0.976 | 2,100, 9.4 ms, 0.976 |
| 1%, with the query's category | 4,900, 8.6 ms, 0.995 | 1,900, **20.4 ms**, 0.990 | 1,600, **22.8 ms**, 0.990 |
| 1%, without it | 1,600, **12.8 ms**, 0.989 | 880, **21.4 ms**, 0.993 | 990, **20.0 ms**, 0.992 |
| 0.1%, independent | 6,500, 3.0 ms, 1.000 | 4,400, 4.2 ms, 1.000 | 4,700, 3.8 ms, 1.000 |
| 0.1%, with the query's category | 6,600, 3.9 ms, 1.000 | 3,900, 4.5 ms, 1.000 | 4,300, 3.9 ms, 1.000 |
| 0.1%, without it | 7,400, 2.5 ms, 1.000 | 4,100, 4.1 ms, 1.000 | 5,300, 3.6 ms, 1.000 |
| 0.001%, independent | 21,100, 0.9 ms, 1.000 | 12,300, 1.5 ms, 1.000 | 14,600, 1.2 ms, 1.000 |
| 0.001%, with the query's category | 25,700, 0.8 ms, 1.000 | 11,000, 1.8 ms, 1.000 | 10,900, 1.9 ms, 1.000 |
| 0.001%, without it | 17,900, 1.1 ms, 1.000 | 11,000, 1.8 ms, 1.000 | 12,400, 1.5 ms, 1.000 |
| TAG: the query's category | 9,600, 2.5 ms, 0.999 | 5,700, 5.3 ms, 1.000 | 5,700, 5.6 ms, 1.000 |
| TAG: its negation | 4,700, 8.4 ms, 0.968 | 3,200, **11.7 ms**, 0.979 | 3,200, **11.5 ms**, 0.979 |
| TAG: another category | 5,900, 5.8 ms, 0.994 | 3,100, **14.8 ms**, 0.998 | 3,800, **12.0 ms**, 0.999 |
| TAG: 8 other categories | 1,700, **10.9 ms**, 0.984 | 1,200, **20.1 ms**, 0.996 | 1,300, **20.4 ms**, 0.996 |

Recall with default settings on package descriptions, with package names as queries, from
`vecgraft bench filters --range-matches 1,10,24,100,1000,5000` on 500 queries:

| Vectors | Lowest of the 26 filters | Lowest of the ranges |
|---|---|---|
| 500,000 × 384, MiniLM | 0.984 | 0.996 |
| 250,000 × 768, MPNet | 0.991 | 0.997 |

### Other commands

One client, median latency, machine B. `scripts/measure_queries.py HOST:PORT` times the searches without KNN.

| Command | 10,000 documents | 20M documents |
|---|---|---|
| `HGET` | 0.04 ms | 0.11 ms |
| `SCAN COUNT 100` | 0.07 ms | 0.17 ms |
| Field-only `HSET`, fsynced | 0.75 ms | 1.5 ms |
| KNN 10, keys only; with all fields and vectors | 0.05; 0.07 ms | 0.42; 0.50 ms |
| One tag; its negation | 0.2 ms | 0.2; 0.7 ms |
| A numeric range that matches 0.1%; 50% | 0.2 ms | 1.5; 24 ms |
| `SORTBY` a number: all documents; one tag; a range of 50% | 0.3 ms | 1.8; 10; 23 to 65 ms |
| `SORTBY` a tag, which reads every match: 0.1%; all | 1.1 ms | 33 ms; 2.1 s |
| `VECTOR_RANGE` with 10; 100; 1,000; 10,000 matches | 0.3; 1.3; 2.4; 2.9 ms | 0.9; 4.6; 14; 900 ms |
| `FT.DROPINDEX`, until the reply | 3 ms | 4 ms |
| `FT.CREATE` over existing keys, until indexed, 16 cores | 0.3 s | 490 s |

## Recall with default settings

Each row was measured on a primary and on a replica with another shard count.

| Data | Recall@10 | Command |
|---|---|---|
| 19 awkward workloads of 100,000 vectors: sorted, duplicated, uniform, offset, 90% deleted, foreign queries, each metric, 2 to 1,536 dimensions | 0.977 to 1.0, from the first query after the load | `VECGRAFT_TEST_RECALL_ROWS=100000 scripts/test tests/test_recall.py -rP` |
| 60,594 Debian package descriptions under sentence-transformers/all-mpnet-base-v2, with titles as queries | 0.991 to 0.993 | `vecgraft bench load --base-file … --metric cosine`, then `bench search` |

### Churn

`vecgraft bench load --fields --drift-rows N`, then `vecgraft bench churn --address PRIMARY,REPLICA`, with hot
keys.

| | Ten turnovers of 1M, machine D | One turnover of 20M, machine B | Target |
|---|---|---|---|
| Lowest recall@10, on either node | 0.968 | 0.972 | 0.95 |
| Searches/s at recall 0.95, to a replica that rebuilt the final documents (medians; runs vary by 25%) | 1.00 on the primary, 0.92 on the replica | 1.09 | 0.9 |
| `EF_RUNTIME` for that recall, churned and rebuilt | 101 and 99 | 271 and 295; 167 before the drift | |
| `used_memory`, to that after the load | 1.13, level from the sixth turnover | 1.07 | 1.15 |
| Resident memory, the same | 1.13 at the end; up to 1.19 in two turnovers: **missed** | 1.08 | 1.15 |
| Data directory | 2.0 to 2.3 GB | 17 to 28 GB in each checkpoint cycle | Level |
| Most nodes that awaited repair | 50,500, at 26,000 to 39,000 writes/s | 1.47M, at 22,000 writes/s | Level |

After the ten turnovers, default recall@10 was 0.986 on the rebuilt replica and 0.975 on the primary, which
**misses** the limit of 0.01 on the high side. In-process (`--turnovers 10`, [command](../docs/graph.md#in-process-benchmark)), a search after ten turnovers of 1M
computes 6.6% more distances at equal recall, and took 11% more CPU in two runs on machine B.

## Writes

| Measure | Machine, cores | Result | Target |
|---|---|---|---|
| `bench load --rows 20m`, fsynced, client on the same cores | B, 16 | 48,600/s: 3.7 times hnswlib's 13,000/s. On machine C, 35,800 against 12,900: 2.8 times. | 3 times: **missed** on machine C |
| `bench load --rows 3m --dimension 768`, fsynced | B, 16 | 24,400/s: 4.0 times hnswlib's 6,100/s. With the disk saturated by another job, 18,300/s. On machine A2, 33,900/s, and 34,500/s on 32 cores. | 3 times |
| `bench write --closed-loop`, fsynced | A; B, 16 | 20M × 128: 72,200, 69,900/s. 3M × 768: 31,600, 41,500, 41,000, 44,400/s. All are over 5 times hnswlib's inserts. | 3 times |
| `bench write --rate 15000`, three voters on one disk, 20M × 128 | A, 16 for the primary | p50 2.7, 2.4, 2.3 ms; p99 7.4, 3.5, 3.9 ms | p99 10 ms |
| The same at 3M × 768 | B, 16 for the primary | p50 8.3, 8.3, 15.5, 23, 49, 15, 17, 17 ms; p99 19, 16, 66, 61, 100, 44, 52, 43 ms | p99 10 ms: **missed** |
| One unpipelined client on those clusters | A; B | p50 0.86 ms; 2.4, 2.6 ms | 2 ms: **missed** at 768 dimensions |
| Both on separate machines with round trips of 1 to 2 ms, 200,000 × 128 | D, 8 | p99 12.3, 14.5, 16.3 ms; one client p50 4.1, 4.4, 3.8 ms | **Missed** |

On machine B, hnswlib's rate is what 16 cores would give at the CPU time that its build took. One batch is in flight at a
time, so a write waits for up to two commits of 1 to 1.5 ms each. A bulk load keeps 11 of 16 cores busy at 128
dimensions, at 220 µs for each insert, and 6 at 768.

## Failover and faults

With three voters under `vecgraft bench write --rate 15000` at 20M × 128 on machine A, writes resumed 1.04 to
1.20 s after the primary was killed or paused (target 2 s).

No run below lost a write, gave a wrong answer or rebuilt a graph unasked. All have transactions, expiring keys,
filters and nodes in disk mode.

| Run | Machine | Result |
|---|---|---|
| `bench record`, three voters and three replicas on separate machines, 300,000 × 128, 15,000 writes/s: 47 faults, with 10 power losses and 18 partitions | D | Failover in 1.08 to 1.23 s, and once 1.85 s from a disk-mode primary that was 3 s behind its load. The power loss keeps direct writes; `tests/storage/test_power_loss.py` covers a missing fsync. |
| The same with 100,000 × 128 and 3,000 writes/s, which saturated a two-core primary: 30 faults, with 11 power losses, 8 partitions and 3 relayed syncs | D | Failover in 1.07 to 1.50 s |
| `bench faults --rows 50k --write-rate 3000 --read-replicas 3`: 44 faults of 19 kinds | B, 8 cores | Failover within 1.23 s. A follower's loss and return delayed writes by 120 to 502 ms, against 38 to 430 ms before it: 250 ms **missed** in five of eight. |
| `bench faults --rows 20m --read-replicas 1 --diskless-read-replicas`, with six kinds left out by `--except`: 12 faults, with partitions, empty disks, pauses and a kill | B, 32 cores | Failover in 1.05 and 1.09 s. The four nodes barely sustained 15,000 writes/s: write p99 was 0.5 to 3.6 s, and the disk-mode voter's search p99 2.5 to 3.1 s. A follower's loss and return delayed writes by 4.1 s, against 2.7 s before it: **missed**. |

On separate machines that sustained the load, the slowest write across four losses of a follower took 110 ms. In about 1,000
further faults, one failover during a backfill took 2.15 s, which **misses** 2 s, and one delay of 426 ms is
unexplained.

### Soak

`bench soak --rows 1m --seed 90803`, with five nodes on 24 cores and one disk of machine B: 54.1M writes in an hour, 7.1M
searches, 29 failovers and 27 replaced replicas. It showed no violation and no rebuild. Writes resumed 1.03 to 1.20 s after a kill, and 28 to
229 ms after a planned failover.

| Should be level | Result |
|---|---|
| Recall@10 in each 10 minutes | 0.974 to 0.983; with filters, 0.991 to 0.997 |
| Data directory, peak of each 10 minutes | 2.46 to 2.48 GB |
| Resident memory of the two nodes that never restarted, after 10 minutes | 1.52 to 1.61 GB; in disk mode, 0.86 to 0.91 GB |
| Write p99 in each minute, without failovers | 37 to 491 ms, with no upward trend: **missed**. Every value over 175 ms is from a minute in which a replica was deleted and synced on the same disk and cores. |
| Search p99 in each minute | 4 to 31 ms, with no upward trend. It follows the machine's other load. |

## Size

`scripts/measure_storage.py SCENARIO`, under 15,000 writes/s where it has a replica. [Capacity](../docs/capacity.md)
has the CPU per write and per search from 250,000 to 8M vectors of 768 dimensions.

| Scenario | Machine | Result | Target |
|---|---|---|---|
| Resident memory at 20M × 128, to the raw bytes | A | 1.23 after a load; 1.28 after 1.5M mixed writes. With the full 5.4% of spare slots it is 1.29, extrapolated. | 1.3 |
| `restart`, 20M × 128, another shard count | C | 3.80, 3.87, 3.83 s: 1.3 times a read of the files | 1.5 |
| `checkpoint`, 1M × 128 | B | Search p99 at most 1.3 times normal, write p99 1.2 times | 1.5 |
| `disk-writes --rows 1m --dimension 768 --seconds 1800` | B | 2.29 times the log's bytes; disk use stayed between 5.5 and 6.8 GB | 4; level |
| The same with `--vector-storage disk`, on ext4 in a memory-backed loop device | B, 8 cores | 3.51 times; 4.8 to 5.0 GB. The client skipped 0.7% of the writes, and a fault run shared the cores at first. | 4; level |
| 150M × 4 (4.8 billion link words), `bench time-to-serve --shards 64:24,64:96` | C | 7.1 to 8.1 s in four runs, with equal digests; 0.71 to 0.89 of the time for each byte at 15M; peak memory 1.04 of steady state | 1.5; 1.1 |

### Disk mode

6.0M to 6.9M × 768 under 15,000 writes/s. The primary's files are in memory, so only the replica uses the disk:
`scripts/measure_storage.py disk-mode --dimension 768 --rows 6m --vector-storage disk --primary-dir /dev/shm/primary --data-dir D`.

| Measure | Machine, cores | Result | Target |
|---|---|---|---|
| Memory for each vector | A; B, 32 | 386, 376, 383 bytes at 6.6M; 402, 393, 391 at 6.2M | 640 |
| Time-to-serve | A2; B, 32 | 9.4, 10.2, 9.7, 10.4, 10.6, 9.8 s; 11.4, 11.8, 12.3 s. To the preceding raw disk write: 1.47, 1.81, 2.17, 1.42, 1.64, 1.47; 1.47, 2.07, 1.56. The redo takes 0.8 to 1.7 s. | 1.3: **missed** |
| Searches, with the page cache dropped every 100 ms | A, 32 | 1,540, 1,900, 1,800/s at 29 reads each: 0.87, 0.98, 1.09 of fio's random reads while the replica follows the same writes, and 0.49, 0.79, 0.63 of the idle disk's. Memory mode answers 69,900/s. | The disk's limit: **missed** against the idle disk |
| The same on a disk of 37,000 to 39,000 reads/s | B, 32 | 880, 1,110, 970/s: 0.89, 1.55, 0.85 of fio under the writes, and 0.67, 0.82, 0.76 of the idle disk | The same |
| Recall@10: `bench time-to-serve --server-flags="--vector-storage disk" --replica-data-dir --shards 16:24 --hold-seconds 15` | B, 16 | Replica 0.9760, primary 0.9761 | Within 0.01 |
| `disk-redo --seconds 8` and `30`: backlogs of 0.3M and 1.1M changes | B, 8 | Following: 92,000 and 87,000 changes/s. Redo after a restart: 849,000 and 302,000. | Above 15,000 |
| `bench write --closed-loop --turnover` on a disk-mode primary, 200,000 × 128, all in the page cache | B, 8 | 30,800, 33,000, 28,800 writes/s without a disk read; `baseline` did 16,400 in each alternation | |
| `bench write --closed-loop --seconds 5` on a disk-mode primary, 3M × 768, with the page cache dropped every 100 ms | B, 28 | 29,900, 27,600, 31,200 writes/s, at 0.4 to 0.5 reads each. At `--rate 15000` the p99 was 177 ms. | 15,000/s |

Pipelined `HMGET`s of vectors on 32 connections ran at about 14,000/s on machine B, limited by a thread switch for each.

The disk's queue is full during the transfer and during the searches. A ratio of 1.5 to the raw write has the factors 1.04 for
dead slots and the log, 1.12 for smaller writes and 1.14 for the redo; 1.13 is unexplained.

## 0.3.0 against 0.2.0

Median and range of three alternating runs of each version, on one otherwise idle machine with 32 EPYC cores, with 500,000 vectors of 128 dimensions.

| Measure | Command | 0.3.0 | 0.2.0 |
|---|---|---|---|
| Searches/s on 8 threads at default settings | `bench search --seconds 4` | 56,600 (56,000 to 60,300) at recall 0.988 | 69,500 (69,100 to 73,600) at 0.985 |
| p99 of 15,000 writes/s, three voters | `bench write --rate 15000 --seconds 8` | 17.6 ms (16.5 to 18.9) | 15.1 ms (14.2 to 22.5) |
| Time-to-serve under load | `bench time-to-serve --shards 16:48 --hold-seconds 3` | 0.30 s (0.27 to 0.31) | 0.22 s (0.21 to 0.23) |

## Not measured

- More than 8M vectors at 768 dimensions, or 20M at 128.
- Time-to-serve at 20M with three voters or with filter fields.
- The cost of following with filter fields. Their indexes are updated while searches wait, for an estimated 15% of the time at 15,000 writes/s.
- Search throughput with TLS.
