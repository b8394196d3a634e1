# Fifteen thousand writes a second on eight cores

## Problem

An 8-core primary with 18M × 128 marketplace documents fell to 11,500 churn writes/s during a delete sweep. The sweep ran on up to 2.95 cores, the inserts' searches
fell from 2.6 to 1.8, and five `pipeline` and three `applier` threads were always runnable for 1.1 cores of work.

The profile at 3M is flat, and bound by cache misses. Of about 400 µs for each write, the inserts' traversals take 21%, their pruning 11%, relinking sparse rows 17%,
the plan 15%, `apply` 10%, calibration 6%, and the sweep's scan and the audit 4% each. A code costs a traversal about 30 ns, against 11 for a bare loop of random reads.

**Wrong guess: the memory accounting since 0.4.0 costs 9 to 28%.** Both builds ran side by side on three cores each, three times. The CPU time for each write changed by
−1.6, +6.1 and +1.3% in a load, +1.8, +10.7 and +0.5% for field updates, and −0.2, +2.2 and +1.1% under churn. The accounting functions that are not inlined have 0.6% of
the samples, against 0.4%. Nothing was removed.

## Relinking

A row was linked again, with a beam of 64, when it had five gaps: 1.6 times for each delete. Each relink offered all its neighbors a link back, and pruned their full rows.

The table is from the graph's benchmark: 300,000 × 128 of `text`, four turnovers with hot keys, 12,000 queries, one run each, side by side. Counts are for each replaced vector.
Two runs of a variant differ by about 2% in a cell.

| Relink at; its beam; links back | Relinks | Their codes | Prunings | µs | Delta bytes | Codes for recall 0.9, 0.925, 0.95, 0.975 |
|---|---|---|---|---|---|---|
| 5 gaps; 64; all, as before | 1.57 | 2,014 | 7.7 | 317 | 746 | 1,432; 1,837; 2,617; 4,791 |
| 5; 64; only new neighbors | 1.56 | 2,087 | 6.1 | 305 | 701 | 1,410; 1,793; 2,628; 4,823 |
| 6; 64; new | 1.07 | 1,414 | 4.9 | 264 | 670 | 1,436; 1,849; 2,686; 4,896 |
| The same, and inserts fill gaps | 0.77 | 1,068 | 4.6 | 274 | 697 | 1,465; 1,869; 2,713; 4,803 |
| 7; 64; all | 0.84 | 1,059 | 4.7 | 259 | 665 | 1,447; 1,844; 2,688; 4,897 |
| **7; 128; new** | 0.72 | 1,625 | 4.4 | 266 | 664 | 1,432; 1,806; 2,651; 4,841 |

At 400,000 and five turnovers the chosen rule needed 1,490, 1,902, 2,785 and 4,943 codes, against 1,471, 1,849, 2,707 and 5,049. So it costs a search about 1% more codes and 3% more
expansions. With only 5,000 queries, the same comparison gave +5, +9 and +1%. Real embeddings were measured only with a beam of 64: mpnet needed 0 to 4% more codes. Nothing larger was measured.

- **Wrong guess: seven gaps and a beam of 64 are free** (a27fca0e). They were at 60,000 vectors, and cost 2 to 6% from 200,000 on. The wider beam gives a third of the gain back.
- Links back had kept the links between clusters when half of the clusters were deleted: their share of a new graph's fell from 0.80 to 0.68. With 12 and 24 bridged candidates in place of 6 it is 0.79 and 0.91, so a row gets 16.
- *Inserts fill gaps:* a sparse row in an insert's beam takes a link to it unless that is occluded. It saves a third of the relinks, and its checks cost as much.
- A relink that starts at its own node, with a beam of 24 and 48 more measured candidates, reads 40% of the codes, and searches then read 2 to 6% more.

The scan now reads the states of 64 rows without a branch. It gained little, 4.0 to 3.4% of the samples, because each state is a cache miss. A bitmap of dead slots was not built.

## Scheduling

| Change | Reason |
|---|---|
| A batch of up to 192 hinted inserts is planned on one thread, and a run of under 256 changes is applied on one | Tasks of 40 µs woke the pools several times for each batch, and a helper that lost its core delayed the plan |
| A busy planner starts a batch every 3 ms, not every 1 ms | At 10,000 writes/s, an interval of 4 ms halved the CPU time of consensus, the log and the replier, to 15 µs a write |
| Graph jobs get one thread, and all once they are 200 ms late | The jobs of a large batch took every core just when its writes were late |
| The sweep pauses while writes lack cores, up to 6.25% dead nodes | At 18M its cost rises from 0.5 to 2.2 cores between the first slots and the last. Under sustained saturation, slots can then reach about 1.09 for each vector (calculated). |
| A search that later ones have overtaken is repeated | A preempted thread delayed all later writes by a time slice of 4 ms or more |
| [Searches pause for writes](bugs/searches-take-cores-of-writes.md) | |

They were measured together, because single changes were below the noise of the machines. Not kept:

- Two cores that the inserts' searches leave free (c9a2ee6c): no lower latency, and 5 to 13% fewer writes/s in two of three runs, under uneven steal.
- A long time slice for those searches, toggled in one process three times: no visible change.

## Result

3M × 128, default settings, three alternating runs on a quiet machine. The second column is 6220759b, with the beam of 64 and without the pause.

| | Before | After |
|---|---|---|
| 8 cores, closed loop: writes/s | 20,900; 21,800; 20,700 | 28,200; 24,300; 26,000 |
| Its µs for each write; those of graph jobs | 354 to 369; 112 to 115 | 275 to 311; 56 to 63 |
| 6 cores, 15,000/s: p50; p99, ms | 245 to 547; 1,200 to 2,107 | 21 to 113; 288 to 1,443 |
| 8 cores, 50,000 price writes/s: p99, ms | 27 to 46 | 23 to 36 |
| A replica's applier, µs for each write | 24 | 28, because the records are a third as large |

With the beam of 128 and the pause, the host withheld 3 to 14% of the CPU in five runs of six. Eight cores then took 15,000/s at a p99 of 103 to 556 ms, and at most 19,100 to 26,000/s.
In the sixth, without steal, the p99 was 51 ms on eight cores and 75 ms on six.

At 100,000 × 768 with payload, on three cores, closed-loop churn rose from 3,900 and 4,200 to 4,900 and 6,000 writes/s. A bulk load was 4 to 8% faster alone, and a fifth slower in three runs while other
processes competed for its cores, probably because fewer threads are runnable.

At 18M, with the beam of 64, an 8-core primary took 15,000/s through its sweeps with 15 to 38% of its CPU idle. The p99 was 26 to 40 ms in a spike, and 1.4 s over a run in which the host withheld 20 to 38% for 40 s.

## What stands in the way

- **Steal.** In those 40 s the machine was a fifth idle and no sweep ran. A write passes six threads in turn, and waits whenever the host stops the core of one.
- **The insert's traversal** is the largest cost. Fewer codes [give a worse graph](insert-slack.md), and the rest are [page walks](traversal-page-walks.md).
- **A replica** spends 0.45 to 0.7 cores on these writes, over half of it on cache misses in the filter indexes. That was not reduced.
- A batch that changes nothing still [drains the window](bugs/refusal-behind-unchanged-batch.md). A batch of this workload always has a change.
- One large transaction still delays all other writes. Its inserts would have to be linked over several records before its documents appear.

## Two reports that had no explanation

*Background work moved the position for over 400 s after a load.* That is the audit's pass over all slots, on a quarter of the cores. At 18M it ran on about one core for over seven minutes, and wrote
200 to 600 records a second, each of which takes a position.

*Write pauses of 6 s* did not repeat. In the first load of 18M the slowest batch took 0.3 s, beside checkpoints of 50 s. In a later run one took 1.2 s, when the disks of both followers were full.
