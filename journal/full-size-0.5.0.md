# The main job at full size, in 0.5.0

## The question

Where does the time go when ten replicas join a saturated cluster of about 20M documents under 15,000 writes/s, and how many
searches do twelve replicas then answer? [The run of 0.4.0](full-size-0.4.0.md) has the earlier answer. One machine cannot give it:
it has neither the memory for fifteen copies nor separate links. The smallest cluster that does has three voters, two replicas, a router
and a client. The ten new replicas are needed only for the last minutes.

## Before the speed work

Commit 8f3cca55, 18M documents, 8-core machines with AVX-512, one run. The spike was not measured: its command had an invalid flag, and the
cluster was given back before that was noticed. The run took 25 core-hours, 15 of them idle.

| Measure | Result |
|---|---|
| Bulk load | 24,400 documents/s |
| Four replicas from an idle primary: first stage; with a data directory | 23 and 26 s; 33 s. 4.6 GB on the wire, and the primary sent 292 MB/s. |
| A receiver's cores meanwhile | 30% idle, 17% first touches of pages, 22% filter indexes |
| 15,000 churn writes/s and 200 searches/s, before the sweep | All taken. `lookahead` 2.6 cores, searches 1.6, `pipeline` 0.6, `applier` 0.5, `graph-job` and `calibration` 0.4 each. |
| In the sweep | 11,500/s, and a p99 of 2.7 s. `graph-job` 3.0 cores, `lookahead` 1.8. |
| A replica's `applier` | 0.46 cores |
| A marketplace search at 19.25M, on a shared machine | 354,000 codes, against 66,000 in 0.4.0, because [far hits](far-hits.md) lead to scans |

## Where the time goes

18M documents on 8-core machines with AVX-512: three voters, two replicas, and a router. `vecgraft bench spike --workload marketplace --clients router
--capacity 5500 --base-load 0.3 --load 3 --write-rate 15000 --relief-p99-ms 250` raised the searches from 1,650 to 16,500/s. Ten replicas with 4 to 48
shards started 9 s later, at time 0. Each column is one run, and none alternated with 0.4.0. The checker found no wrong answer or lost write in
runs B and C. It measured no recall.

- **A:** commit b8217460. The router had a machine of its own, whose host withheld 55% of its CPU time.
- **B:** the same commit and cluster, with the router on the client's machine and 512 connections.
- **C:** commit 51181d0d on other machines, as B with 1,536 connections. Its primary loaded at 0.7 of the rate of B's, and lost 7 to 26% of its CPU time.

**The limit is 13 s:** 4.8 GB on the wire at the 372 MB/s that one link carried in the run of 0.4.0.

| Half; 90%; last, s | 0.4.0 | A | B | C |
|---|---|---|---|---|
| The first stage has arrived | 35; 45; 47 | 19; 20; 33 | 19; 20; 22 | 25; 30; 56 |
| Indexes are built | 39; 47; 47 | 20; 23; 34 | 21; 22; 23 | 26; 31; 58 |
| **Serving** | 40; 50; 50 | 22; 24; 37 | **22; 24; 25** | 28; 33; 72 |
| The last, to the limit | 3.6 | 2.8 | **1.9** | 5.6 |
| All vectors are local | 106; 121; 122 | 60; 69; 92 | 88; 92; 94 | 147; 150; 177 |
| Relief, at a p99 of 250 ms | 119 | 79 | None within 80 | **30** |
| New replicas until they serve: computing; stolen; idle, % | 58; 14; 27 | 77; 6; 17 | 77; 5; 18 | 71; 11; 18 |
| Their MB/s in; out | 129; 92 | 237; 196 | 245; 199 | 184; 128 |

The last replica of C lost 30 to 49% of its CPU time to its host. That of A was not examined.

| Requests | 0.4.0 | A | B | C |
|---|---|---|---|---|
| Searches offered, /s | 8,160 | 16,500 | 16,500 | 16,500 |
| Within 250 ms while the replicas sync, /s | 236 to 550 | **80 to 400** | 5,200 to 5,800 | 8,200 to 8,500 |
| The same just before they start | | 530 to 620 | 6,100 to 6,400 | 7,400 to 7,800 |
| The same in their second stage | 4,100 to 4,700 | 0 to 11,000 | 10,300 to 15,900 | 15,000 to 16,400 |
| The slowest answer | None for 30 s | None for 30 s | 10.3 s | 3.3 s |
| Writes taken while the replicas sync, of 15,000/s | 4,900 to 11,000 | 3,900 to 8,100 | All | 11,700 to 12,800 |
| Write p99 before the spike; after time 0, ms | 4,900 | | 51; 161 | 368; 3,700 |
| CPU for each search on a replica with its vectors, ms | 7.4 | 3.3 to 4.5 | 3.1 to 4.5 | 2.2 to 4.7 |

After B, the twelve replicas answered 19,850 of 20,000 searches/s within 250 ms for 10 s. The p99 of a typical 100 ms was 200 ms.
After C, the same measurement [collapsed to 250/s](bugs/hard-topic-makes-searches-exact.md).

Without searches, B's first primary took 15,000 writes/s for 150 s, through a sweep, with a quarter of its cores idle. The p50 was 24 ms and the
p99 1.4 s, which includes 30 s with 30% stolen. C's primary spent 3.5 cores on `lookahead`, where B's spent 1.8. At 3M, side by side on one machine, both commits
spent the same within 4% in two runs, so the machine is the likely cause. But the second voter of C, as the primary, spent 3.1 cores at 17,500 writes/s.

All runs together took 84 core-hours.

## What stands in the way

| Target | State | The obstacle, and its measurement |
|---|---|---|
| 1.5 ms for each search | Missed | No single item. On a saturated replica after B, in % of all cores: traversals 23, cell searches and their sketches 12, listing matches 7, scans of listed matches 5, `memmove` 3, `applier` 7. An opposed filter of 20% [must read about 500,000 matches](short-codes.md) for its recall. |
| 40,000 searches/s; at least 20,000 at a p99 of 100 ms | Missed | That cost: searches get 6.2 of 8 cores, which gives 1,400 to 2,800/s for each replica. One frequent query that [scans the cells](far-hits.md) adds up to 40%, and one in a hard topic ends the service. |
| 15,000 writes/s at a p99 of 30 ms; at least 100 | The rate on a fast machine only | An insert's neighbor search, which is [unchanged](write-cpu.md). A slow machine has no slack for stolen time. |
| The slowest replica within twice the limit | Met in one run of three | A machine that loses a third of its CPU time or more. A replica computes 77% of the time, so faster links would not help. |
| Relief within 2 s of that | Met in C, once nine replicas served | The second stage takes kernel and tunnel time from searches. C [halves its rate](swarm-injection.md) on a saturated replica, which then needs its holders for longer. Single searches were still refused later. |
| Every search has a reply within 1 s | Missed | Not diagnosed: 1.1 to 3.3 s in every 5 s of C's peak. |
