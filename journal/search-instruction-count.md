# Unfiltered searches on real embeddings: instructions, and the rarest queries

## Problem

The target is twice SymphonyQG at recall@10 = 0.95 through the socket. `5ac28ac` had 0.74 to 0.92 of its rate on mpnet
(250,000 × 768) and 1.2 to 1.6 on MiniLM (500,000 × 384). Both sets are package descriptions, with package names as queries.

All times are from a shared machine with a load of 30 to 700 on 32 cores, and builds without link-time optimization. Variants
alternated inside one process, 15 rounds each. Differences below 3% are noise.

## The bound was not memory

I assumed, with [the first entry](graph-codes.md), that the unit of cost is the cache line. A loop of prefetches and reads on 8
threads says that it is the row:

| Table | One line of a row | Both lines | A 3 KB vector |
|---|---|---|---|
| 64 MB | 5.1 ns | 5.9 ns | 173 ns |
| 2 GB | 12.3 ns | 13.6 ns | 314 ns |

So the 1,830 codes of a MiniLM search have a floor of 11 µs, and the search took 57. With each query repeated, so that its codes
were in the cache, a search kept 78% of its time. The loop was bound by instructions: about 70 for each code.

## What helped

CPU time in process at recall 0.95. The runs of one column are minutes apart.

| Change | mpnet | MiniLM | `catalog` 1M × 128 |
|---|---|---|---|
| `5ac28ac` | 79 µs, 40 vectors | 57 µs | 35 µs |
| A vectorized visited cache; a widened beam resumes from a log of the measured nodes | 68 µs | 48 µs | 33 µs |
| Two lines for each reduction; addresses without a branch or a multiplication | | 39 µs | 26 µs |
| Those and a better basis (`2b41d7e`) | 48 µs, 28 vectors | | |
| No marginal widening for related queries, in one process | 0.81 × | | |

- **The visited cache** stored each target at an index that depended on the last comparison, so its loads waited for its stores. It
  now exchanges all cells first, and then compares and compresses 16 at a time. That made it cheap enough for one-line codes too,
  which had measured visited nodes again. Indexing by the middle bits of the hash, which made growth a plain copy, measured 22% more
  nodes than exist in a test with consecutive ids; it takes the top bits.
- **My first two-line kernel gained nothing.** The compiler kept the loop over 16 lanes, and its sums in memory. Macros unroll it.

### One query in a hundred took a third of the time

On mpnet the slowest 1% had a quarter of their norm outside the basis. They widened the beam to
2,000 and more, and read 600 to 4,000 vectors. The error model's deviation quadruples between a residual share of 0.2 and 0.35, so
a small shift matters. Fraction of the queries whose share with their neighbors exceeds 0.2, in NumPy:

| Sample, iterations, weight | Median share | Above 0.2 |
|---|---|---|
| 4,096, 3, none (before) | 0.109 | 2.2% |
| 4,096, 8, none | 0.104 | 1.6% |
| 16,384, 8, none | 0.097 | 1.2% |
| **16,384, 8, the residual's share** | 0.098 | 0.9% |
| 65,536, 8, its square | 0.098 | 0.55% |
| 376 components instead of 248 | 0.038 | 0 |

The product runs six iterations. The last row would fit two lines with 2 bits for each later component. I did not build it: it changes
every kernel, the error model and the fine codes.

The rest of the tail was the [widening of a marginal list](recall-convergence.md#lists-that-the-codes-barely-narrow), which exists for
random queries. It changed no result on mpnet. The mean cosine of the projections of the query and its first ten candidates
separates the cases: 0.12 to 0.30 for random and noisy queries on MiniLM, and 0.38 to 0.73 for the rare text queries. Random queries keep 0.965.

## What did not

| In the product | Result |
|---|---|
| Prefetches between the distances, in groups of 1, 16 or 32, or after them | 0.95 to 1.01 × |
| Two, four or six rows for each step; a longer or gradual descent | 0.97 to 1.06 × |
| A visited cache of 8 or 16 KB instead of 32 | 0.97 to 1.04 × |
| Widening the list from the log without expanding it | 1.00 × |
| 64 or 128 entry points; 16 or 32 seeds | 0.96 to 1.05 × |
| A re-ranking margin lower by 0.4 deviations | Default searches read 33 vectors instead of 40, at 0.98 ×. Random queries fall from 0.965 to 0.896, so the goal of 32 stays missed. |

The other ideas were only counted, in a throwaway model on the product's mpnet graph or on graphs that it built the same way. It needs 1,209
distances and 61 expansions for recall 0.95, and 2,605 distances for 0.98.

| Idea | At 0.95 | Verdict |
|---|---|---|
| Read the second line only if the first is promising | 1,337 first and 326 second lines if the lines split the spectrum; 1,440 and 392 as they are | The second line is nearly free |
| A 16-bit hint on each link | 1,034 distances, 75 expansions | 64 bytes a vector for under 10% |
| A 32-bit hint | 833, 99 | 128 bytes, and a code read for each link on a new replica |
| Read a far node's code only at its second link | 1,109, 147 | Worse |
| An insert beam of 256 | 1,130; 2,051 at 0.98 | 87% more distances for an insert |
| Link every node a second time | 1,096; 2,122 at 0.98 | Twice the cost of a load |
| Prune a full row by the targets' incoming links | 1,132; 2,415 at 0.98 | Needs a replicated count for each node |
| 22 or 46 links | 1,318; 1,251 | |
| Link by cosine, or with other residual weights | 1,186 to 1,202 | |

## The default effort

It overshoots the mean target, and I left it. On the real sets it is the [floor](calibration.md#a-floor-for-the-slack) that unsampled
groups need. On `catalog` at 5M × 128 calibration chose three levels more, and rightly: at the floor the nearer half of the queries had 0.985
and the farthest quarter 0.91. A level for each band of distances would save an estimated quarter of the work there. It was not built.

On `text` at 1.5M × 768 recall rises slowly: 0.978, 0.987 and 0.992 for 4,300, 8,900 and 19,400 distances, at the floor and three and
five levels above it. The slowest 1% then measure 25,000, 50,000 and 110,000. So its tail comes from the level and the graph, not from a fallback.

## Through the socket

`scripts/compare_search.py` with the server and SymphonyQG on three cores and the client on five others, 256 connections. Cells
give the ratio to SymphonyQG in each round. The target of 2 is missed, and the floor of 1.25 is not shown on mpnet.

| Build | mpnet | MiniLM |
|---|---|---|
| `5ac28ac` | 0.67, 0.70, 1.13 | 1.34, 1.39, 1.48 |
| With these changes (`5824e13`), in the same rounds | 1.00, 0.76, 1.64 | 1.38, 1.18, 1.65 |
| The same, minutes earlier | 1.04, 0.98, 1.08, 1.44 | 1.10, 1.18, 1.10, 1.17 |
| The same with `--pipeline 4` | 1.74, 1.17, 1.44 | 1.19, 1.29, 1.28 |

With five cores for the server, where the client was at its limit, mpnet went from 0.77, 0.80, 0.74, 0.77 to 1.17, 1.06, 1.08, 1.72.
MiniLM's gain in process does not show through the socket; the later build also has the request queue and deadlines. On mpnet a
request spends 18% in the kernel, 18% in parsing, queueing and replying, 30% in the traversal and 10% in re-ranking.
