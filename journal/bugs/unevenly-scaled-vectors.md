# Queries that ignore the dominant elements had a low recall

Found by an independent check, of search.

**How it showed.** The stored vectors had an appended price, or a part with 10 to 25 times the weight, and the queries were zero there. Filtered `KNN` had a
recall of 0.30 to 0.47, the first unfiltered queries 0.36 and ranges 0.86, while `measured_recall` was 0.999 or more.

## Causes

They were separated in-process, on MiniLM embeddings with a price, a category or a heavier part, under three metrics and with six methods.

1. A code counts a squared residual below 0.5% of its squared norm as 0. From a weight of 14 on, that is the whole light part, so an estimate was no lower bound. Ranges relied on it.
2. A scan accepted its list if the last estimates were one deviation beyond the results. Pure noise passes that test in a list of 4,736. The ground truth was such a scan.
3. A traversal on such estimates converges as usual, on arbitrary nodes. Candidates with large errors also made the bound of the last result far too low.
4. With a price the training chooses no codes. The slack under `IP` was then measured from a score of 0, as for unit vectors. It was too small for long vectors, and void for products over 1.
5. If only some vectors have a price, they link to each other by price, and the traversal stays among the others.

## Fix

- Each prediction has a lower bound that includes the undetected residual.
- A scan keeps the nodes with the lowest estimates less their noise. Unless the last of those is beyond the exact distance of the last result, a second pass measures every node whose lower bound is not. This replaces the widening.
- The ground truth reads more than 65,536 vectors only if the codes are blind to the query.
- A traversal is checked against the 256 sampled entry points (`crates/graph/src/search/control.rs`), and ends in a scan if it fails. The checks depend on replicated state alone.
- Without codes, the slack's origin comes from the norms of the nearest seed and 16 entry points.

Recall before and after, at the least effort of the default target, on 30,000 vectors and 100 queries. The range is a scan for 20 matches.

| Stored vectors | `KNN` | Half match a filter | Scan | Range |
|---|---|---|---|---|
| Price of about 30, `IP` | 0.638, 1 | 0.613, 1 | 1, 1 | 1, 1 |
| A tenth has that price, `IP` | 0.889, 1 | 0.948, 1 | 0.958, 1 | 1, 1 |
| 16 elements, and 368 with weight 10, `IP` | 0.344, 1 | 0.602, 1 | 0.366, 1 | 1, 1 |
| 128 elements, and 256 with weight 20, `COSINE` | 1, 1 | 1, 1 | 1, 1 | 0.493, 1 |
| 384 elements, and 384 with weight 15, `COSINE` | 0.623, 1 | 0.327, 1 | 0.623, 1 | 1, 1 |

The variance of the errors is 0.06 to 0.16 of that of the sampled distances for random queries on MiniLM, and mostly over 0.3 for the 16 elements. Hence the limit of 0.25.

A second independent check gave the dominant part to one topic of 1.2 to 1.5% of the vectors, too few for five sampled points. The long entry points
now stand for such a group. With a price, `KNN`, filtered `KNN` and ranges rose from 0.822, 0.944 and 0.858 to 0.991, 0.996 and 0.991. With a heavier part they rose
from 0.943, 0.996 and 0.989 to 1. Both checks of norms also made ordinary searches scan, and were [replaced](scans-beside-long-clusters.md).

## What failed

- Comparing the errors only with the spread of the control nodes themselves: that spread is narrow by selection, so the limit had to be 0.6, and 16 elements kept 0.81 to 0.95.
- The test of coverage without the slack's origin: a beam of 100 is too narrow for 256 points to judge, and the price kept 0.66.
- Taking the largest error in a scan's list for that of the dropped nodes: vectors with a price of 300 round to one direction and all err alike. For half of the queries none was in the list, and recall was 0.979.

## Cost

Such a query reads up to all full vectors: 15 to 40 ms for 30,000 of 384 dimensions, and 110 to 140 ms for 200,000. Neither the codes nor the links hold what it depends on.
Random queries on MiniLM keep their traversal, but a scan for one reads 14,000 of 30,000 vectors instead of 2,500.

Searches per second and core on ordinary data, in-process, before and after. Each figure is the median of three alternating runs, which varied by up to 40%. No recall fell.

| Data | `KNN` | Half match a filter | Scan of a tenth | Traversal of a range |
|---|---|---|---|---|
| MiniLM, 200,000 × 384 | 5,500, 5,700 | 3,300, 3,100 | 4,300, 4,100 | 1,060, 730 |
| MiniLM, 30,000 × 384 | 5,700, 3,000 | 4,100, 3,300 | 16,100, 11,800 | 1,180, 780 |
| Rank 12, 200,000 × 128 | 17,200, 20,000 | 9,900, 11,800 | 6,300, 6,400 | 6,900, 6,600 |
| Gaussian, 100,000 × 24, `IP`, no codes | 720, 590 | 550, 230 | 240, 250 | 290, 190 |

On a small index the hard queries now end in a scan. Without codes the slack now applies under `IP`, which raised the filtered recall from 0.980 to 1. With log-normal norms a filtered search takes 3 to 6 times as long, at the same recall.

## Tests

`crates/graph/tests/graph/uneven_scales.rs` and `tests/test_unevenly_scaled_vectors.py`.
