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

## At 19M

A load of 19.25M vectors ended three levels above the least, which doubles the cost of a cell search, and a minute of traffic did not lower it. In an earlier run the effort of filtered searches had changed 24 times in 14 minutes.

| Cause | Measurement | Change |
|---|---|---|
| Only queries could lower what stored vectors had raised, so a long load kept the maximum of its noise | 737 stored probes: the mean is 0.983 at `k` = 100, and the farthest sixteenth has 0.92 | An effort that rests on no query follows the stored vectors |
| Those few unusual documents decided for all queries | A level removes about a tenth of their misses | Once queries are measured, a group of stored vectors needs only 0.9 |
| A class at 0.96 to 0.97 is an outlier beside exact scans, and one of its many runs is below 0.95 by chance | By calculation, and in a test with 40 random windows | An outlier must also be significantly below the target, and gets a tolerance of one standard error |
| A pause was cut to 1 s, and a step took up to that long | 0.3 to 0.4 cores | It is cut to 5 s |

From that load, marketplace searches without writes then brought all four efforts to the least level in three changes, within 4 minutes.

**One group is real.** The farthest sixth of the unfiltered queries has [0.94 at `k` = 10](far-hits.md#what-remains), and reaches 0.95 two or three levels higher. It is wider than the far sixteenth, so it raises all unfiltered
searches when its sample is significant, and they fall again when it is not. A second search for that sixth would cost more in all, because most of the cost of a level is theirs anyway.
