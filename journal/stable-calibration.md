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
| Unrelated and foreign queries | Search again at a higher level if the last hit is far | Not built. It pays for two searches, and widens the margin where only the budget was short. |
| | **A level for each of the three limits** | A budget costs only the searches that reach it. |

All limits end the same sequence of expansions. So a probe measures one curve for each limit, with the others lifted, and predicts any
combination as their maximum. The search needs to report nothing, and a probe without misses still takes one search for each `k`.
The beam is chosen first, with unlimited budgets, and then each budget.

Each sample is measured at both values of `k` against one ground truth, which is the costly part. Sampling `k` too would halve the evidence.

The statistics of distinct queries use the misses without the replicated neighbors. Otherwise repairing the sample would hide what the
unsampled queries miss. For the same reason a topic's center is no evidence for it.
