# One budget and one escalation for each search

## Problem

A query that one of several detectors found hard ended in a scan of the whole index. On 750,000 MiniLM embeddings, queries with permuted elements took
42 ms on average and up to 220 ms. The detectors were a control sample, a coverage test, a blindness test, unresolved norm bands, a marginal list and a beam led by dead nodes.

All times are CPU times in one process, on a shared Intel machine with a load of 70 to 650 on 32 cores. Equal runs differed by up to 40%, so counts decided.
A query counts with its least time of one to four passes. Settings were chosen on queries 0 to 999.

## Design

- **Bookkeeping happens when a node is expanded**, which one measured node in twenty is. The others stay in an unsorted list. Nothing is dropped, so a wider beam resumes at no cost, and a dead node is one that the filter rejects.
- **The first stage** has 1,024 expansions and 256 full vectors.
- **The escalation** has 3,072 expansions. It learns the cosine between the residuals of query and nodes from exact distances, and reads a vector only if the largest observed cosine could make it a result.
- **A scan** replaces a traversal only within that budget, up to about 110,000 codes of 128 bytes.

Permuted queries fail in the first stage because estimates take the residuals to be parallel. The beam fills with nodes of large residuals: estimates are 0.6 where distances are 0.85.

## What each change gained

| Change | Effect |
|---|---|
| The loop, with the new kernels, on MiniLM | 159 to 99 µs at slack 0.15; 261 to 173 µs at 0.26. Not measured without the kernels. |
| Prefetching codes only into the second-level cache | 5 to 11% |
| The coarse traversal without upper bounds for its results | 9% on mpnet, for 0.0002 of recall |
| Escalating if the last result lies 8% beyond the beam's radius | Permuted queries on 250,000 MiniLM embeddings: recall 0.94 to 0.987 |
| Mixed-precision codes with the weighted training | mpnet: 49 to 21 vectors, and 2.6% to 0.3% escalations |
| No early end for a band after a group is met | `groups-norm1.3-ip` of `experiments/recall_matrix`: recall 0.50 to over 0.98. Searches beside long groups read more vectors. |

## Result

| 750,000 mpnet embeddings, default effort | Recall | Expansions | Vectors | Mean, median, maximum in µs |
|---|---|---|---|---|
| Queries 1,000 to 1,999 | 0.984 | 261 | 20 | 173, 112, 2,054 |
| The same, k = 100 | 0.986 | 602 | 161 | 443, 388, 1,957 |
| The same, k = 1,000 | 0.987 | 2,645 | 1,495 | 2,274, 2,176, 5,057 |
| 100 unrelated shopping phrases | 0.979 | 574 | 29 | 437, 389, 901 |

| 250,000 embeddings, 200 permuted queries | Recall | Mean, maximum in µs | Median of ordinary queries |
|---|---|---|---|
| mpnet | 0.987 | 4,302, 7,033 | 133 |
| MiniLM | 0.991 | 2,843, 4,112 | 98 |

A server repeats the first stage on a pool thread, which adds about 0.8 ms to an escalation.

The least recall of 176 query sets (`experiments/recall_matrix` and two datasets with a loose cluster) was 0.962, beside a loose cluster of 15,000, where scans had given 1.

A loop of random 128-byte reads takes about 18 ns for a row here. So the 5,198 codes of a mean search have a floor of 94 µs, and the search takes 1.8 times that.
In a profile, waiting on prefetches and estimating have a fifth of the time each, and the visited cache 7%.

## What failed

- Prefetches interleaved with estimates, two or four rows for a step, a shorter descent, other sizes of the visited cache: all within 3%.
- Convergence as the only signal. Permuted queries cover 0.3 to 1 of the slack by their estimates, as hard real queries do.
- A normal model of the observed errors alone. It missed groups whose estimates are pure noise, so the results in the later half of a cut selection are counted too.
- A noise margin of 2.3 deviations saves a fifth to a third of an escalation's vectors, but gives 0.92 beside a dominant element.
- An escalation of 8,192 expansions took up to 35 ms on 250,000 vectors, because it then allowed a scan too.

## Still open

- The coarse traversal shares the frontier type, the visited set and the budget, but is still a second loop with a detector and 12 constants.
- Long vectors that codes cannot rank still have a check and a pass of their own.
- A range whose escalation uses up its budget scans all codes, to keep 99% of its matches.
