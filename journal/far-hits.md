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

## What remains

- **The scan is linear.** It reads every code once, and twice if the codes cannot rank the query. Short codes in the order of the cells would make it about 11 times faster. A random vector is a foreign query too.
- **If every product has a rare brand**, a product's query is no outlier. With a filter that excludes its category it has 0.88, up from 0.63. No observation separated it from an opposed filter on `text`.
- Brand names on real embeddings miss one or two neighbors each, which no observation predicts well: the best caught 40% of those misses in 5% of the ordinary queries.
- An independent tester (a model) found three further shapes. Under `IP` with unequal norms, no query counts as foreign. A query between two clusters converges in one of them: 0.82 for two categories, and 0.89 for a category and a
  brand of 90, where 0.4.0 had turned to exact search. Judging hits of all ranks does not notice that; seeding the traversal from the nearest cells might. It also found that a stored vector's own hit counted as isolated, so hits within a tenth of the background no longer do.
- A rebuilt replica of 100,000 uniform vectors with 20 zero vectors had 0.959 beside the primary's 0.985, before its own calibration. Presumably its hits link to the zero vectors, which are near every query, and so do not seem isolated.
- Nothing above 1M was measured.
