# Runs of version 0.4.0

The marketplace workload, through the socket, on an otherwise idle AMD EPYC virtual machine with 32 hardware threads and without AVX-512. A lone primary has 16 cores and a replica 12.
A cell gives the median and the range of three runs. **Bold** figures miss their target. [Performance](../docs/performance.md) has the current figures.

## Against 0.3.0

```sh
scripts/compare_binaries.py BINARY --rounds 1 --seconds 3 --warm-up-seconds 10 --link-mbit 10000 --sections search write replica voters sync
```

500,000 × 768 with 1 KB of payload. Commits 20d47f79 and dccea1b took turns. Churn is 15,000 offered writes/s.

| Searches | 0.4.0 | 0.3.0 | Target |
|---|---|---|---|
| A saturated replica, searches/s | **11,500** (10,600–11,500) | 2,540 (1,640–2,970) | 8 times 0.3.0; at least 4 |
| The share that it keeps under churn | **0.69** (0.68–0.70) | 0.71 (0.65–0.72) | 0.93 |
| Writes/s meanwhile | **11,900** (11,000–12,000) | 14,200 (14,100–14,500) | 15,000 |
| A saturated primary under churn, searches/s | 3,690 (3,270–4,060) | 2,850 (2,510–2,980) | |
| Writes/s meanwhile | **12,500** (12,200–13,100) | 9,200 (9,130–10,500) | 15,000 |
| Recall@10 of the worst kind of search | 0.985 (0.984–0.988) | 0.991 (0.985–0.993) | 0.95 |
| p99 at 2,000 searches/s on the primary under churn, ms | 58 (39–83) | 81 (81–110) | |
| Write p99 meanwhile, ms | 317 (219–339) | 1,030 (956–1,130) | |

| Writes, without searches | 0.4.0 | 0.3.0 | Target |
|---|---|---|---|
| Bulk load on 16 cores, documents/s | 19,600 (18,500–20,600) | 19,000 (17,300–19,600) | |
| Highest churn, writes/s | **21,800** (21,500–22,500) | 18,900 (18,200–21,300) | 45,000 |
| Highest field-only updates/s | **177,000** (170,000–188,000) | 124,000 (120,000–130,000) | 200,000 |
| p99 of churn, ms | **75** (67–89) | 270 (203–338) | 10 |
| The same during a checkpoint | **86** (83–97) | 226 (220–233) | 15 |
| The same with three voters, whose followers have 6 cores each | **74** (73–83) | 293 (197–329) | 10 |
| p99 of 50,000 price writes/s, ms | **23** (19–24) | 103 (57–124) | 10 |
| The same with three voters | **22** (22–41) | 60 (55–142) | 10 |
| p99 of 2,000 churn writes/s with three voters, ms | 6.4 (5.6–6.6) | 6.5 (5.4–7.4) | |
| A serving replica's catch-up, churn changes/s | **132,000** (114,000–135,000) | 51,100 (49,000–55,300) | 300,000 |
| The same with field-only updates | 612,000 (591,000–722,000) | 335,000 (250,000–353,000) | 300,000 |

| A new replica at 10 Gbit/s, under churn and 2,000 searches/s on each node | 0.4.0 | 0.3.0 | Target |
|---|---|---|---|
| First answer, s | 1.2 (0.9–1.4) | 2.0 (1.8–2.1) | |
| Runs in which it then [held](../docs/benchmarking.md#time-to-serve) its rate and lag | **1 of 3** | 0 of 3 | All |
| Its search p99, ms | 314 (305–336) | 2,870 (1,950–4,240) | |
| All data local, to the time of a raw copy | **1.66** (1.50–1.79) | 2.44 (2.25–2.60) | 1.3 |
| Write p99 during the sync, ms | **732** (483–1,140) | 1,370 (768–1,660) | 15 |

At 768 dimensions this churn takes about 70% of the primary's highest rate, and searches on the same node compete for the rest. So keep searches off the primary.

## Against SymphonyQG and hnswlib

[`scripts/compare_search.py`](../docs/benchmarking.md#compare-with-other-libraries) at commit d06f6cdc: unfiltered searches with K = 10, without writes. vecgraft answers through the socket. The peers run in the script's process on batches of queries,
on the same cores, with the lowest `ef` that reaches vecgraft's recall. SymphonyQG is rabitqlib 0.9.0 with degree 32 and 8-bit vectors, and hnswlib 0.8.0 has M = 16.
The tuned rows use the cheapest `EF_RUNTIME` and `EPSILON` that reach a recall of 0.95 on other queries.

| Data | Settings | Recall@10 | Searches/s | Ratio to SymphonyQG | Ratio to hnswlib |
|---|---|---|---|---|---|
| `text`, 500,000 × 768, 8 cores, two runs | Default | 0.987 and 0.988 | 15,800 and 17,900 | **1.3 and 1.4** | 17 and 24 |
| | Tuned | 0.950 | 46,600 and 49,800 | **0.50 and 0.55** | 6.0 and 6.4 |
| all-mpnet-base-v2, 250,000 × 768, one core | Default | 0.992–0.996 | 2,040 (1,870–2,070) | **2.3** (1.5–2.8) | 10 (6.8–12) |
| | Tuned | 0.945 | 7,340 (6,350–8,950) | **0.72** (0.59–0.79) | 5.1 (3.8–5.1) |
| all-MiniLM-L6-v2, 250,000 × 384, one core | Default | 0.992–0.993 | 2,540 (2,480–2,660) | **2.1** (2.0–2.6) | 7.9 (7.6–10) |
| | Tuned | 0.952 | 8,780 (8,340–9,990) | **0.98** (0.91–1.1) | 6.4 (5.2–7.9) |

The target is 3 times SymphonyQG at default settings, and at least 2. For the tuned rows it is 2 times, and at least 1.4.

The real embeddings are of package descriptions, with package names as queries. They were measured at a raised priority on a busy Intel Xeon with AVX-512, at a load average of 150 to 320 on 32 cores, so those rows are rough.
Their default effort gave more recall than promised, which favors vecgraft: the peers' cost rises steeply there.

## At 3 million documents

3M × 768 with payload, at commit 15ec4d7a. Most figures are single runs. The command is the one above with `--rows 3m --seconds 4 --warm-up-seconds 20 --sections search write sync`.
The figures of 0.3.0 are medians [from another day](marketplace-baseline.md), with longer measurements.

| Measure | 0.4.0 | 0.3.0 | Target |
|---|---|---|---|
| Bulk load (`bench load`), documents/s | **25,300** on 32 cores, which the client shared | 15,800 on 16 | 80,000 on 32 |
| Resident memory after it; `SAVE`; restart | 15.5 GB; 14 s; 6 s | | |
| Searches/s without writes (`bench search`), three runs just after that restart | 3,250 (3,080–3,420) | | |
| Searches/s under churn; writes/s meanwhile | 1,390; 14,900 | 21; 3,850 | |
| Recall of the worst kind and K | 0.988 | 1, by exact search | 0.95 |
| Highest churn; field-only updates/s | **32,200**; **184,000** | 16,100; 79,500 | 45,000; 200,000 |
| p99 of churn; during a checkpoint; of price writes, ms | **153**; **72**; **19** | Price writes: 196 | 10; 15; 10 |
| A new replica's first answer | 2.5 s | 6.6 s | |
| The same to the raw copy, which takes 10.5 s | **0.23** | 0.63 | 0.12 |
| First stage, bytes for each document | 379 | | 380 |
| All data local, to the raw copy | 1.21 | 1.84 | 1.3 |
| Searches/s of the 2,000 offered to it, in its first 5 s; later | **870**; **1,300** | Did not hold | 2,000 |

Neither node sustained 2,000 searches/s beside the churn, and the write p99 then reached 0.5 to 3.4 s. One run of the sync had not ended after 170 s, and gave no figures.

## Rooflines

Each limit is computed from the cost beside it. The linked costs were measured on earlier commits.

| Work | Cost | Limit | Share of it reached |
|---|---|---|---|
| A marketplace search at 3M | 39,000 codes at [9 to 14 ns](filtered-recall.md#roofline), and 270 vectors at [310 ns](search-against-peers.md#outside-the-graph) | 25,000 to 37,000/s on 16 cores | 0.09 to 0.13 |
| A tuned search of `text` above | 1,500 codes and 19 vectors at those costs | 300,000 to 410,000/s on 8 cores | 0.11 to 0.17 |
| A bulk load at 768 dimensions | [610 µs of CPU time](planning-ahead.md#result) for each insert | 26,000/s on 16 cores; 52,000 on 32 | 0.75; 0.48 |
| Field-only updates | [3.6 µs on one thread](planning-ahead.md#result) | 278,000/s | 0.64 |
| A replica's catch-up | [22 µs of CPU time](sync-critical-path.md#a-backlog) for each change | 545,000/s on 12 cores | 0.24 |
| A new replica's first answer at 3M | 379 bytes for each document on the wire | 0.91 s at 10 Gbit/s | 0.37; the target is 0.87 |
| All its data local | The raw copy | 10.5 s | 0.82 |

## Upgrades

These are single runs of `vecgraft bench upgrade --workload marketplace --rows 100k` with three voters, two read replicas and two routers, on 19 cores of a Xeon machine that had other load. The failures and the gap are those of the router with the main load. No run lost an acknowledged write or gave a wrong answer.

| `--write-rate` | `--search-rate` | `--threads` of each process | Writes/s reached | Median write | Failed searches | Failed writes | Longest gap in writes |
|---|---|---|---|---|---|---|---|
| 3,000 | 100 | 4 | 3,200 | 7 ms | 0 of 13,337 | 0 | 82 ms |
| 4,000 | 400 | 2 | 3,900 | 1.1 s | 60 of 31,675 | 4 | 247 ms |
| 15,000 | 400 | 2 | 7,300 | 4.0 s | 52 of 31,296 | 0 | 446 ms |
| 15,000 | 100 | 4 | 5,600 | 4.3 s | 0 of 17,082 | 0 | 712 ms |

The last three runs overloaded the cluster, so upgrade only with capacity to spare for the node that is down. An upgrade at a sustained 15,000 writes/s is not measured.

## Many replicas

On [these runs](../docs/performance.md#many-replicas):

The target for the slowest is 1.5 times a lone replica's time, and it is missed: 2.2 to 2.6 at once. A member's core also relays chunks and runs the tunnel, so its transfer
takes 8 s instead of 4. The build had no link-time optimization, and the write p99 was high and uneven before any replica started, for an unknown reason. On other such machines it was 8 to 53 ms.
No replica had all vectors at the end of a run: they arrived at 20 to 27 MB/s.

The primary sent 12 MB/s and used 3.0 to 3.5 cores until 100 replicas served, and 3.1 to 3.6 cores with one. It keeps one connection for each replica's polls.
Until three replicas have all vectors, each voter also has a connection for each serving replica without them, and one for each of that replica's event loops that has searched.

## Spikes and faults at the peak

`scripts/measure_spikes.py`, at the release. The [marketplace workload](../docs/benchmarking.md#the-marketplace-workload) at 100,000 × 128 with 500 writes/s, on a 32-core AMD EPYC virtual machine without AVX-512, with version 0.4.0.
The primary has one core, and the first replicas one or two. Their capacity is measured for 2 s before each run. The search effort is still being calibrated, so that figure can be wrong by a third or more,
and so can every load and ratio that is based on it.

A range covers three runs, and any other figure is one run. In a *disturbed* run the host withheld CPU time: 12 to 20% of what the run used, and 108% in the spikes.

| Case | Target | Result | Disturbed |
|---|---|---|---|
| `direct-2`: from serving until all searches are answered at a p99 of 10 ms | 2 s | 0.2 to 0.3 s | No relief |
| `sentinel-2` | 2 s | 0.3 to 1.3 s | No relief |
| `router-2`; `router-5` | 2 s | 0.1 to 0.3 s; 0.3 s | 2.1 s; 0.2 s |
| The write p99 of these four, to that before the spike | 2 | **Missed in 8 of 12 runs:** 1.3 to 2.9 | 2.6 to 3.6 |
| `overload-direct`; `overload-router`: answers within 250 ms, to the capacity | 0.9 | 0.97; 1.31 | 1.81; 1.15 |
| `costly-reads`: p99 of the other searches, to normal | 2 | | 0.7 |
| `pause`; `slow`: failed searches | 0 | 0; 0 | 0; 0 |
| Their slowest search | 100 ms | **Missed:** 126; 206 ms | 145; 112 ms |
| `kill`; `cut-off`; `kill-primary`: failed searches | 0 | | 0; **1,056; 3,202** |
| Their slowest search | 100 ms | | **259; 352; 356 ms** |
| `holders`: rate of a replica without vectors, to its later one | 0.9 | **Missed:** 0.76 | 0.71 |
| Its p99, and that once it has them | 10 ms | **Missed:** 24 and 16 ms | 31 and 10 ms |
| The holder's CPU time for each distance, at 70% load | 0.7 µs | 0.64 µs | 2.8 µs |
| `cost`: a router's CPU time for each search; added p50 | 25 µs; 0.3 ms | **Missed:** 118 µs; 0.32 ms at 4,800 searches/s | 171 µs; 0.41 ms at 2,500 |
| `fleet`: five unequal replicas behind a router, to the sum of their rates | 0.9 | | 1.1 |

A ratio above 1 in the overload shows that the capacity was measured too low, so that target is not proven. On a busy Intel Xeon machine the same cases gave 0.69 to 0.84.

The fault cases run four replicas at 70% load, so after the loss of one, a small error of the capacity overloads the others, which then [refuse searches](../docs/overload.md).
On a quiet machine with a fixed `--ef`, six routed runs of `kill` and `cut-off` failed no search, and their slowest took 29 to 114 ms.

## Failover

`vecgraft bench faults --workload marketplace --rows 300k --only kill-primary,pause-primary --faults 6 --read-replicas 1 --no-partitions --no-disk-mode`, with 128 dimensions. A cell gives the median and the range.
All nodes shared the machine, whose host withheld CPU time. They took 11,600 of the 15,000 offered writes/s over the run, gaps included.

| The primary | Writes resume after | Target |
|---|---|---|
| Is killed | 133 ms (104–172) | 300 ms |
| Is paused | 1.05 s (1.03–1.12) | 1.5 s |
