# Calibration that a minority cannot make costly

## Problem

One level set the effort of every search. Under Zipf traffic it rose up to sixfold, and on the marketplace workload it
[reached exact search](marketplace-baseline.md) in all six large runs. Reading the selection showed four causes:

- The repeats of one query formed a "group" that had to reach 0.95, so a single miss of a frequent query raised the level.
- The worst run of 32 among 1,024 probes decided. Two unlucky queries can do that.
- Filtered and unfiltered searches shared the level, and `k` = 100 was never measured.
- The only remedy was the one that costs all searches.

## Options

| For | Option | Verdict |
|---|---|---|
| A frequent query | Add the links that it needed, as NGFix does | Not built. It cannot help a filtered search that never reaches those nodes or a miss of the codes, a rebuilt replica lacks the links, and they displace others. |
| | A higher level for that vector | Not built. A query with 7% of the traffic and one stubborn miss would double the mean cost, or scan. |
| | **Replicate its missed neighbors** | A hash of the vector and a few exact distances. `NodeId`s are equal on a rebuilt replica too. The nodes are only candidates, so a reused slot does no harm. |
| A topic | A level for each cell or entry point | Not built: 1,024 samples leave four for each of 256. |
| | **A ball in a 64-dimension sketch, found by a scan statistic** | The data set its radius. It also covers a frequent query whose embedding differs in its last bits. |
| Unrelated and foreign queries | **A level for each of the three limits** | A budget costs only the searches that reach it. |
| | **Search again at a higher level if the tenth hit is far** | Rejected at first, because it pays for two searches. See below. |

All limits end the same sequence of expansions. So a probe measures one curve for each limit, with the others lifted, and predicts any
combination as their maximum. The search needs to report nothing, and a probe without misses still takes one search for each `k`.
The beam is chosen first, with unlimited budgets, and then each budget.

Each sample is measured at both values of `k` against one ground truth, which is the costly part. Sampling `k` too would halve the evidence.

The statistics of distinct queries use the misses without the replicated neighbors. Otherwise repairing the sample would hide what the
unsampled queries miss. For the same reason a topic's center is no evidence for it.

## Wrong guess: far queries only lack budget

With budgets alone (3c96d49), marketplace traffic on 1M × 128 still raised the unfiltered beam by three levels within two minutes. Far queries mostly
converge, and miss because of the margin. Shares of missed neighbors at the least level, in one run, with the other limit lifted:

| Unfiltered samples, by distance | k = 10: beam | budget | k = 100: beam | budget |
|---|---|---|---|---|
| Nearest 80% | 0.008 | 0.004 | 0.020 | 0.006 |
| Farthest 3% | 0.035 | 0.015 | 0.056 | 0.011 |

A level removes only about a fifth of those misses. So the farthest sixteenth has levels of its own. If only its budgets are higher, every search
starts with them, and none is repeated.

The same run measured one frequent query again for each of its samples, because every write changes the graph: 13% of the probes. A result now
serves for 128 samples. A step has a number of probes instead of a CPU time, which also makes the tests deterministic.
