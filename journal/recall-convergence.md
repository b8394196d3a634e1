# Convergence, links between clusters, and the recall promise measured as a whole

## Problem

[The effort](calibration.md), [the codes' bounds](code-error-bounds.md), [the audit](graph-audit.md) and
[filtered search](filtered-search.md) were changed separately. Five known misses remained, and text queries had a p99
of 13 to 19 ms.

Unless stated, a figure is one run in one process, with link-time optimization, at width 64 and slack 0.26. The
machine had a load of 40 to 260 on 32 cores, so times vary by a third, and counts decided.

## Near-duplicates and gaps: one cause

An insert's beam of 128 holds four groups of 30, and pruning keeps one link for each. Every member of a group chose
the same ones. A vector between two clusters likewise saw only the nearer cluster.

| 5,000 groups of 30 in 48 dimensions, far queries, no scan | Recall | CPU for an insert |
|---|---|---|
| Before | 0.937 | 396 µs |
| 14 words of a row for long links, not 4 | 0.938 | 443 µs |
| The slack measured from twice as far beyond the first result | 0.956 | |
| A beam of up to 256 times the width | 0.965 | |
| The links of four pseudorandom neighbors as further candidates | 0.983 | 621 µs |
| **Those and the entry points** (`6df0d1e`), with the convergence rule below | 0.985 | 767 µs |

I expected the room in a row to be the limit; it was the supply of candidates. The second pruning runs only if a quarter
of the candidates are four times nearer to a chosen link than to the node. A MiniLM insert costs 205 µs against 209.
The entry points are for gaps: filtered recall there, with no scan allowed, rose from 0.74 to 1.0, and is 0.99 or more
in two other orders of the inserts. That was tested with three clusters. Among more clusters than entry points a gap can
still lack a link, so the scan after a gap stays.

## After the widest beam

A beam that fell short of 0.7 of the slack was followed by a scan up to 800,000 vectors, and by nothing above. The
filtered traversal had its own copy of the rule. Recall and time for unrelated queries:

| Beyond 1,024 candidates | Random, `catalog` 1M | Shifted, `catalog` 1M | Random, MiniLM |
|---|---|---|---|
| Stop | 0.994, 1.0 ms | 0.999, 0.7 ms | 0.905, 7 ms |
| Cover 0.7 of the slack, or scan if that is cheaper | 1.000, 13 ms | 0.999, 0.9 ms | 0.960, 15 ms |
| The same, but stop at 4 times the expansions that found the results | 0.998, 2.3 ms | 0.999, 0.7 ms | 0.951, 17 ms |
| **At 8 times** (`1b1a2c3`) | 0.999, 4.9 ms | 0.999, 0.7 ms | 0.958, 19 ms |

Both traversals use that rule. It changes nothing for the text queries of MiniLM. Its price is the first column: those
queries needed nothing, and cost five times as much. A search that goes on leaves the event loop and is repeated on a
pool thread (`2f44e08`). A scan lists its nodes in chunks, because a list of all took 8 bytes per node and thread.

The slack itself is no guarantee. On 1M uniform vectors of 64 dimensions the least effort gives 0.78 without filling its
beam. Only the calibration protects such data.

The visited cache was sized for the nominal width, and now grows with the beam: 4% fewer distances on MiniLM, 9% fewer in
its slowest twentieth. Above 1,024 candidates, and without AVX-512, new ones are merged in one pass; I did not measure that alone.

### Lists that the codes barely narrow

0.6% of the mpnet queries and most random ones on MiniLM have such a list. I found no signal that separates the two.

| When a list of 16 times the width is rejected | mpnet: mean vectors, exact traversals in 2,000 | Random, MiniLM |
|---|---|---|
| Traverse by exact distances | 112, 12 | 0.958 |
| Widen up to 72 times | 44, 0 | 0.878 |
| Up to 64 times, and always exclude two thirds | 91, 6 | 0.974 |
| Widen until three quarters are excluded, or a scan is cheaper | 62, 1, and 15 scans | 0.963 |
| **The same up to 128 times, without a scan** | 50, 1 | 0.953 |

The chosen rule keeps one round and does not depend on the size. It loses recall for random queries on MiniLM, which the
old scan gave 0.986; 0.953 rests on 100 queries.

## The starting effort

Three levels above the floor were for near-duplicates. With their links it is one level (`3b3de44`). A mass delete keeps three.

## Not solved: own vectors under writes that never pause

400,000 Gaussian vectors of 48 dimensions under `L2`, straight after the load; 20,000 are searched. The audit's beam of 8 misses 18% of them.

| Audit | Missed | CPU for an insert |
|---|---|---|
| Half a slot for each write | 2.4% | 132 µs |
| Also pin a link to a node that few neighbors link back to | 2.0% | 145 µs |
| Find a free pinned word within a beam of 64 to 256, instead of displacing a link | 2.2 to 2.3% | 143 to 154 µs |
| Both | 1.8 to 2.1% | 136 to 163 µs |
| **Up to 8 slots for each write, by the miss rate** (`e40c8a9`) | 0.5% | 206 µs |
| That and the free word | 0.6% | 246 µs |

The misses are not the last inserts. I do not know why a faster pass stops helping. The product adds slots only above a
miss rate of 5%, a threshold that the measured version lacked. Unit vectors of rank 48, with a rate of 3%, had no miss without it.

## Not solved: a rebuilt graph after topics are deleted

Queries for the deleted half of 200 topics, at width 80 and slack 0.28: a new graph of the 75,000 survivors gives 0.982.

| Repair | Recall | CPU |
|---|---|---|
| Only remove links | 0.964 | 1.3 s |
| **Link a row again above four gaps**, as before | 0.971 | 7.8 s |
| At any gap; also with the insert's whole beam | 0.971; 0.971 | 9.6 s; 14.2 s |
| Keep the old links and fill the gaps | 0.972 | 8.5 s |

So the amount of repair is not the cause. Untested guesses: the long links of a new graph's early inserts, its entry
points, or its quantizer.

## The result through the socket

Default settings, package names as queries, a build with the changes up to `3b3de44`.

| | MiniLM 500,000 × 384 | mpnet 250,000 × 768 |
|---|---|---|
| Recall of the first 2,000 queries; `measured_recall` | 0.984; 0.990 | 0.991; 0.997 |
| Settled | 0.981; 0.984 | 0.988; 0.989 |
| The worst of the 26 filters of `bench filters` | 0.984 | 0.990 |
| Ranges of 10 and 100 matches | 0.996, 0.997 | 0.997, 1.000 |
| Own vectors missed of 20,000, once idle | 0 | 0 |

Against `3d7dd7d`, alternately. Rates are per CPU second without the calibrator: the median and range of four runs. The
latency of a query is its least of three, which leaves out most of the machine's noise.

| | Recall, old and new | Searches, old | New | p99 in ms, old and new | Mean full vectors, in process |
|---|---|---|---|---|---|
| MiniLM | 0.969, 0.981 | 7,060 (5,590 to 7,820) | 5,100 (4,930 to 6,260) | 0.98, 0.77 | 18 |
| mpnet | 0.971, 0.988 | 3,080 (1,250 to 4,750) | 2,770 (2,560 to 3,170) | 2.9, 5.4 | 50 |
| `catalog` 1M × 128 | 0.977, 0.977 | 5,280 (4,720 to 5,390) | 4,340 (4,160 to 4,430) | 1.3, 2.3 | 20 |

The `catalog` row is at a fixed 8,000 searches per second, so it includes the event loops' idle work, and its p99 is the
median of plain runs. Queries from another `catalog` seed, which are unrelated to the data, ran at 210 against 1,400 per
CPU second.

The rest of the cost is the floor, which deleted topics need: they get 0.960 at it.

The lowest recall in a 2 s window, on three voters with 150,000 vectors in 200 topics. A window has 100 to over 500 queries.

| Event | All topics | Deleted topics |
|---|---|---|
| Half of the topics deleted | 0.986 | 0.971 |
| Rebuild, on the rebuilt replica | 0.988 | 0.982 |
| `FAILOVER` | 0.983 | 0.973 |
| All voters killed and restarted | 0.989 | 0.980 |
| Re-embedding: old model, new model | 0.971, 0.997 | |
| The rebuilt replica minus the primary, twice 2,000 queries | 0.006, 0.001 | 0.015, 0.014 |
