# A search judges its own hits

## Problem

[Queries for a rare brand](bugs/rare-brand-queries-miss-their-products.md) had a recall of 0.24. Their neighbors share one direction with the query and nothing with each other, so no link and no cell leads to them.
Only a scan finds them, and it reads 150 times the codes of an ordinary search at 1M. So a rule that fires for 1% of the ordinary queries more than doubles their mean cost.

All figures are from one process at the least effort, with 300 to 1,000 queries of each kind. *Series* data has products in categories, of which a share also has the direction of a series. *MiniLM* is 500,000 real
package descriptions. The thresholds were chosen on the same data.

## What separates the queries

Each cell has the 5th and the 95th percentile. *Relative distance* is that of the tenth hit, as a fraction of an unrelated vector's. *Isolation* is that of the most isolated hit. *Cell distance* is in squares of the typical radius.

| Queries | Recall before | Relative distance | Isolation | Cell distance |
|---|---|---|---|---|
| Series of 12, 300,000 | 0.23 | 0.59, 0.68 | 0.21, 1.04 | 3.7, 4.1 |
| Series of 60 | 0.34 | 0.37, 0.63 | 0.71, 1.00 | 3.6, 3.9 |
| A series product, without its category | 0.65 | 0.49, 0.62 | 0.10, 0.85 | 1.9, 2.7 |
| Another product, without its category | 0.997 | 0.44, 0.57 | 0.09, 0.23 | 0.8, 1.2 |
| `text`, 1M | 0.988 | 0.23, 0.51 | 0.07, 0.37 | 0.7, 1.5 |
| `text`, opposed filter of 20% | 0.983 | 0.45, 0.62 | 0.15, 0.45 | 0.7, 1.5 |
| MiniLM, package names | 0.982 | 0.32, 0.56 | 0.13, 0.52 | 0.7, 1.5 |
| The same with a constant offset, as from another modality | 0.997 | 0.62, 0.76 | 0.14, 0.55 | 0.8, 1.1 |

## What failed

| Rule | Result |
|---|---|
| Far hits | It would scan for every query of another modality, and for 40% of the opposed filters. It misses a large series, whose hits are near. |
| Hits that are no nearer than chance, in standard deviations | Ordinary `text` queries have 3.9 to 6.6, and series queries 3.3 to 4.5 |
| Isolation alone | 0.83 to 0.87 for small series: a search that meets none of their products sees nothing isolated |
| Hits that few expanded nodes link to | As isolation, and noisier |
| A scan for each isolated hit | 3.5% of the MiniLM queries would scan, for a gain of 0.002 |
| Hit distance × cell distance | Either 3% of the `text` queries scan, or the exclusion filter stays at 0.92 in 512 dimensions. The product of the two excesses separates both. |
| A cell search that reads a quarter of the matches | With three missing matches it still loses 0.12, by calculation. Only half would do. |
| The scan that filtered searches use, for unfiltered ones | A query from another model read 132,000 vectors. The escalation's scan reads 2,000, but alone it had 0.93 in 512 dimensions, so it now follows the first pass. |
| A threshold from calibration | It needs a new catalog format, and cannot serve a first query. Not built. |

## Decision

`graph/src/search/trust.rs` has the rule, and `search_until_trusted` is its one point of escalation, for traversals and cell searches. Near hits cost 16 further codes, others about 500.
One isolated hit repeats the search with four times the width and budget and 1.6 times the margin. Three such hits, or a foreign query, scan. So does a search that has already
measured an eighth of its candidates: among 100,000 uniform vectors the wide one read up to 3.5 times as many codes as a scan. The table is from before that last rule.

Recall and mean thousands of codes at `k` = 10:

| Queries | Before | After |
|---|---|---|
| Series, 300,000 | 0.230, 39 | 1.000, 389 |
| Series products without their category, 300,000 | 0.648, 29 | 0.999, 408 |
| Other products, 300,000 | 1.000, 1.1 | 1.000, 1.1 |
| `text`, 1M | 0.988, 6.1 | 0.989, 6.8 |
| `text`, unrelated | 0.974, 41 | 0.976, 79 |
| MiniLM, descriptions | 0.994, 4.3 | 0.994, 5.0 |
| MiniLM, package names | 0.982, 4.8 | 0.985, 11.9 |
| MiniLM, brand names | 0.943, 5.5 | 0.963, 41 |

## At 19M

The rule above had been fitted at up to 1M. At 19.25M `text` vectors it scanned for 0.9% of the unfiltered queries, 1.5 to 7.5% of those with broad filters and 40% of the unrelated ones.
That was about 45% of the CPU time of the marketplace's searches, for 0.001 to 0.02 of recall. The figures below are again from one process at the least effort, with 150 to 1,000 queries of each kind, and the
thresholds were chosen on them.

The excess product of `text` queries reaches 1.6 at every size, and that of series queries in tight categories starts at 2.5. Only if every product has a brand is it 1.1 to 1.5, and then the hits are isolated
or as near as chance. So the threshold is 2, and stays 0.9 for such hits.

| 19.25M: scans; recall@10; recall@100 | Before | Thresholds alone | With seeds and hard margins |
|---|---|---|---|
| Unfiltered | 0.9%; 0.980; 0.975 | 0%; 0.979; 0.975 | 0%; 0.985; 0.983 |
| Unrelated | 40%; 0.973; 0.970 | 0.5%; 0.958; 0.949 | 0.5%; 0.970; 0.971 |
| Sum of two queries | 2.5%; 0.961; 0.947 | 0%; 0.959; 0.945 | 0%; 0.982; 0.981 |

The first column assumes that a scan misses nothing. A third of the misses of unrelated queries were among their candidates, which are dense, so a hard traversal re-ranks with 0.7 more standard deviations. It is
hard after 3 beam widths in place of 6, and keeps the whole margin in place of 0.92 of it; the table has 0.98, which missed one more isolated vector in a test. Together these cost ordinary queries about 15% more traversed codes at `k` = 10, and 50% at 100.

The scan is now that of the [short codes](short-codes.md), about 40 ms at 19M on a loaded machine. It merges the earlier hits, and is distrusted if it has missed a tenth of them: in 512 dimensions it had
replaced a recall of 0.93 by 0.42. A range with a far radius and a first stage that already shows a foreign query go to the scan without a further traversal.

## Further shapes

| Queries, 100,000 to 400,000 vectors: recall@10; recall@100 | Before | After | By |
|---|---|---|---|
| Between two categories | 0.84; 0.82 | 1.00; 0.98 | Seeds |
| A product of a brand of 90 | 0.87; 0.88 | 0.96; 0.98 | Scattered hits, and one hit with isolation 0.7 |
| A rare brand under `IP`, norms ±10% | 0.77; 0.97 | 1.00; 1.00 | The excess product, now also with bands |
| Every product has a brand, and the filter excludes the category | 0.88; 0.975 | 0.99; 1.00 | A far nearest centroid, and hits twice as far |
| Uniform vectors, with 20 zero vectors linked first | 0.944; 0.984 | 1.00; 1.00 | Three weakly isolated hits, if a scan is cheap |

**Seeds** are about 16 members of each of the 12 nearest cells, chosen by a hash so that all nodes agree. More of either gained at most 0.01. Measuring all centroids takes about 0.1 ms at 19M, so it needs a trigger:

| Trigger | Result |
|---|---|
| The query is 1.4 squared radii from the cells of its hits, by their own radius | 0.975: a cell that mixes categories is wide |
| The same by the typical radius | 0.90 at 50,000 vectors, where most cells still mix clusters |
| Also whenever the traversal has measured twice as many nodes as there are cells | 0.91: the failing traversals are the short ones |
| **The last ten hits are nearer to each other than 0.85 of their distance from the query** | 0.98 or more. It fires for 30% of the `text` queries, and 15% of the MiniLM ones. |

I had expected seeds to fix the brand of 90 too. There the traversal does find the brand, but a tenth to a fifth of its products link only to their categories, because their own inserts had converged there.

**Wrong guess: a false alarm in 0.3% of the queries is harmless.** Under Zipf frequencies the first query is 7% of the traffic. Its hits were at 0.43 of a threshold of 0.45 for scattered hits in one graph. In
another graph, scans took half of all CPU time, presumably for that query. Scattered hits now also need an excess product of 1.4, where it has 0.9.

| Also tried | Result |
|---|---|
| A scan whenever the hits are as near as chance and it costs at most 8 times the search | Up to 68% of the filtered queries on real embeddings scanned, for 0.002 |
| A cell search without a filter, once a traversal has used the unscaled budget | Unrelated queries get 0.988 at `k` = 10 in the same time. The farthest sixth of the ordinary ones get 0.949 in place of 0.940, in three times the time. |
| A wide search that continues the first | Not built. Wide searches are 0.1% of the marketplace's traffic, and the first is about a fifth of their cost. |

## Seeds for every cluster

The 12 nearest cells often belong to one cluster, no centroid shows a cluster that is smaller than a cell, and in 32 Gaussian dimensions no random member of a cell is within the margin. Recall at the least effort,
with 200 queries of each kind, on which the thresholds were also chosen:

| 200,000 to 400,000 vectors: recall@10; recall@100; range of 40 | Before | After |
|---|---|---|
| Between a cluster of 3,000 and one of 15 | 0.68; 0.94; 0.84 | 0.997; 0.999; 0.995 |
| The same among 5,000 clusters of Zipf sizes | 0.65; 0.93; 0.84 | 1.00; 0.997; 0.99 |
| 150 Gaussian clusters in 32 dimensions: an unrelated query | 0.89; 0.89; 0.97 | 0.985; 0.985; 0.994 |
| The mean of two documents | 0.88; 0.92; 0.97 | 0.974; 0.988; 0.996 |
| A query near the mean of all | 0.865; 0.88; 0.96 | 0.965; 0.968; **0.984** |

"Before" for ranges already has the earlier seeds. The steps, for the last row at `k` = 10:

| Step | Recall |
|---|---|
| One cell for each cluster, in place of the 12 nearest | 0.865: the hits are as far from each other as from the query, so nothing triggers |
| Also if the query is outside the cells of its hits | 0.90 |
| A descent of three links from the best seed of each cell | 0.92 |
| If seeds add three nodes to the beam, all members of 32, 64 or 128 cells, doubled while that improves the hits | 0.94, 0.96, **0.965** |
| Three more levels in place of that | 0.954, and 0.94 at `k` = 100 |

Tiny clusters are outliers of their cells, and end in *wide* cells of their own. Those are read whole if a member at 0.7 of the radius toward the query would be a hit; with 0.6 the first row had 0.94. If they are over
a sixteenth of the cells, the search scans. That is the cost among Zipf sizes: 60% of the queries with unrelated noise of 0.8 of their norm scan, for no gain.

On 1M `text` vectors, an unfiltered search reads 13,800 codes in place of 11,400 at `k` = 10, and 34,400 in place of 31,700 at 100. Most of the increase is centroids, which are read in order.

| Also tried | Result |
|---|---|
| A range scans if seeds add two nodes near its radius | Half of the ranges between clusters scanned, and the last row stayed at 0.984 |
| The hard margin in filtered traversals | At 1M, the opposed filters that end in a traversal get 0.989 in place of 0.977. Independent filters read 1.2 to 2.7 times the codes. Not kept. |
| No escalation, on 500,000 × 768 `text` | 4.7% of the queries escalate and 1.2% scan, which is 40% of all codes. Their recall is 0.93 without it and 0.98 with it, and that of the scanning ones 0.87 and 1. Kept. |

## Ranges among clusters

[Ranges near the mean of Gaussian clusters](bugs/range-among-clusters-misses-matches.md) are *near* by their relative distance, and their nearest cell is near too, because it mixes the extreme members of several clusters.
So no rule on distances fires. What differs is that the hits lie in cells that are far from each other. Share of the ranges of 40 matches that a rule sends to the scan, and their recall, with 300 queries of each kind:

| Three cells of the hits, apart by | Near the mean (0.978 before) | Around a document | `text`, 4M |
|---|---|---|---|
| 2 squared radii | 100%, 1.000 | 3% | 6% |
| **3** | 99%, 1.000 | 1% | 0% |
| 4 | 92%, 0.999, but 0.992 for 5 matches | 0% | 0% |

In vectors of rank 8, neighboring cells are that far apart, and 56% of the ranges scanned for nothing. A least relative distance of 0.16 ends that, and spares none of the others. At rank 16, 14% still scan.
Only hits within the distance margin of the radius count, so a small radius among tiny clusters does not scan.

## Filters that follow the clusters

At 4M `text` vectors and the least effort, 9% of the queries with an opposed filter of 20% [end in a traversal](bugs/clustered-filter-ends-in-traversal.md). Recall and thousands of codes, for those 274 and for 600 with an independent filter:

| Rule | Opposed, `k` = 10 | At 100 | Independent, `k` = 10 | At 100 |
|---|---|---|---|---|
| Before | 0.968, 27 | 0.968, 72 | 0.990, 20 | 0.975, 48 |
| The hard margin after 3 beam widths | 0.981, 47 | 0.983, 133 | 0.993, 36 | 0.984, 119 |
| Abandon above the expected rank | 0.987, 68 | 0.975, 89 | 0.991, 84 | 0.984, 134 |
| Abandon after 3 beam widths | 0.987, 65 | 0.979, 99 | 0.993, 102 | 0.980, 82 |
| **Abandon after 2, if the filter accepts an unexpected share of the expanded nodes** | 0.985, 58 | 0.983, 109 | 0.990, 21 | 0.975, 48 |

I had expected the accepted share to be low in the failing searches. It is as often high: the traversal has entered one cluster of matches, and misses another. The hardest sixth of the independent filters keep
0.93 at `k` = 100. Only the costly rules above help them, and their class as a whole has 0.975. No test of a size for CI shows it: at 120,000 vectors such a filter has 1.000, and at 2M its farthest sixth has 0.959.

## What remains

- **The scan is linear**, and only a frequent query [avoids it](listed-queries.md). A series query at 300,000 reads 0.49 as many bytes as a scan of all codes, and read 0.55 before its traversal ended early.
- **The farthest sixth of the `text` queries had 0.94 at `k` = 10** at 19M. With the later seeds, one run at 18M measured 0.968 ± 0.005. Their missing neighbors share a rare word with them and lie in other categories. Three more levels give 0.968 for four times the cost, 256 seeded
  cells 0.942, and a cell search 0.964. [Calibration](stable-calibration.md) raises the effort for them.
- Brand names on real embeddings miss one or two neighbors each, which no observation predicts well: the best caught 40% of those misses in 5% of the ordinary queries.
- [A series among loose categories](bugs/series-among-loose-categories.md) is missed above 2^19 vectors.
- Series queries in tight categories have 0.998 or more at 1M and 4M, with 300 first queries of each kind, and a scan for each that is not a product's own. They were not measured above that. Hits that are near by chance come nearer as an index grows, so the thresholds on the relative distance will catch fewer of them.
- A search reads at least the vectors of its hits, which is 37 for the marketplace's mix of `k`. With 4 bits for each component it reads two to four times that, and a margin that is smaller by one standard deviation costs hard queries 0.01.
