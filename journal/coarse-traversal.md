# Groups count as one node, and norm bands have their own frontiers

## Problem

Under `IP`, recall was 0.72 beside 30 groups of 1,500 long near-duplicates, 0.59 with a filter, and as low as 0.05 in a small topic with
one huge element. Searches had five remedies for such data: [lifted traversals](bugs/16-hubs-end-searches.md) past up to four hubs, one past a
[wide hub](bugs/loose-cluster-ends-search.md), a rule for long hubs, [a beam of long vectors](graph-audit.md), and
[a detector of ignored elements](bugs/scans-beside-long-clusters.md) that started a scan.

`experiments/recall_matrix` generates about 75 datasets of these families and of ordinary data, most with 25,000 to 85,000 vectors. It searches them in one
process, straight after the load, at width 64 and slack 0.26, with 100 queries for each figure and filters that match 100%, 90% and 40%. It reports counts, not times.

## Causes

1. **Products do not compare across norms.** Half of the long groups outrank every short vector that leads to the result. That is 24,000 nodes, and four lifts remove 6,000.
2. **The slack was measured from a long norm**, so it included nearly all nodes. Those searches read 80,000 vectors and still missed.
3. **Only the 256 longest vectors were entry points.** With three values of a dominant element, they all had the largest. If most vectors were long, there were none.
4. **A code's error is 1% of the vector's norm.** At a norm of 300 an estimate is off by 3, where products are below 1. The topic then led the beam or never entered it, at random.

I had expected the links to be a cause too, because the inversion makes long vectors hubs of the short ones. They are not: see "What failed".

## Options

| Option | Verdict |
|---|---|
| Store one node for each group | Not built. What is a group depends on the query's distance. It needs state for each slot, promotion on deletes, and a rebuild of stored graphs. |
| Cluster the beam by comparing each candidate with all leaders | Not built: quadratic in the number of groups |
| **Skip the links that are short beside the distance to the query** | Chosen. It needs no state, and works on stored links. |
| Traverse by cosine, then by product | Not built. It finds short results, but not rare long ones. |
| **Norm bands with entry points of their own** | Chosen. The entry points are a list of any length, so no format changes. |
| Scale dominant elements down in the quantizer and the link measure | Not built. It would make those queries as cheap as ordinary ones, but only after a retraining and new links for all rows, and only for elements that the sample has. The search must be right without it. |
| **Traverse a band by full vector if its products are within the codes' noise** | Chosen. It costs up to the size of the band, not of the index. |

The five remedies are gone from searches. Inserts and audits keep their lifted traversals, so new links are chosen as before.

## Result

Before (5826b42) and after (ec65fd3), one run each. The counts are means of the unfiltered searches.

| Dataset | Recall | With 90% matches | Codes | Full vectors | Scans of 100 |
|---|---|---|---|---|---|
| `groups-ip`: 30 × 1,500 of norm 3 | 0.716, 1 | 0.585, 1 | | 81,956, 6,362 | 15, 0 |
| `groups-equal-ip`: exact copies | 0.510, 1 | 0.590, 1 | | 44,762, 3,884 | 1, 0 |
| `few-ip`: 10 × 2,000 of norm 2 | 1, 1 | 0.703, 1 | | 103,270, 6,766 | 63, 0 |
| `groups-short-l2` | 0.920, 1 | 0.920, 1 | | 13,337, 19,226 | 1, 0 |
| `price3-ip`: three values | 0.960, 1 | 0.957, 1 | 160,204, 8,375 | 886, 2,111 | 96, 0 |
| `price3-rotated-ip` | 0.203, 1 | 0.109, 1 | 35,023, 7,266 | 259, 2,496 | 19, 0 |
| `price1-ip`: one value | 0.054, 1 | 0.054, 1 | 19,507, 9,100 | 146, 1,554 | 5, 0 |
| `price3-ip`, queries in any topic | 0.999, 0.999 | 1, 1 | 110,533, 4,081 | 7,049, 947 | 53, 0 |
| `topics-ip`: ordinary unit vectors | 0.998, 0.998 | 0.996, 0.996 | 2,313, 2,340 | 17, 17 | 0, 0 |
| `text`, 100,000 × 128, 500 queries | 0.996, 0.996 | 0.993, 0.993 | 30,053, 29,986 | 36, 36 | 17, 17 |
| `real-cos`: 60,000 mpnet embeddings, 300 queries | 0.994, 0.994 | 0.997, 0.997 | 8,071, 7,768 | 143, 131 | 2, 2 |
| `real-ip` | 0.996, 0.996 | 0.998, 0.998 | 15,094, 15,493 | 121, 121 | 6, 6 |
| `real-norms-ip`: log-normal norms | 0.993, 0.996 | 0.999, 0.999 | 20,202, 30,802 | 319, 226 | 11, 8 |
| `topics-norms1-ip`: widely spread norms | 1, 1 | 0.999, 0.999 | 3,120, 8,349 | 103, 12 | 0, 0 |
| `real-zeros-l2`: placeholders among the results | 0.996, 0.999 | 0.997, 0.999 | 100,692, 128,279 | 4,285, 7,770 | 63, 62 |

The last three rows are the price: each further band costs a narrow beam, and on real embeddings a coarse traversal costs more than a lifted one did.

The constants were chosen on seed 1. Fifteen datasets of seed 2 were first searched afterwards, ten of them of new kinds, and one with 210,000 vectors. Their least
recall was 0.998. If a third or more of the vectors have the dominant element, a search reads about as many vectors as a scan.

## What failed

- **A link measure that penalizes unequal norms**, by up to 4 from a squared ratio of 1.3. On eight datasets no recall changed by over 0.013, in both directions.
- **Following only the best member of a group** left 0.971 beside loose long groups. Four more members after the best gave 0.986.
- **Counting a node toward the beam unless a quarter of its links are short.** In 32 dimensions a member of a cluster has mostly long links, so 94 of 4,000 isolated vectors were missed. With a limit of three short links none is, at three times the expansions. More members or a wider slack did not fix it.
- **A budget of 4 times the width, with the ordinary slack cut to the shortest band.** A large band of unstructured long vectors fell to 0.90, because only the ordinary traversal converges and scans. It now keeps any large band that fills its beam.
- **Half of the slack in the bands** gave 0.987 for 2,000 long vectors in random directions, 0.35 of it 0.975, and 0.7 of it 0.993.
- **Omitting all nodes of an unresolved band from the ordinary traversal.** A filtered query along the dominant element then expanded 30,000 nodes. Only nodes with an insignificant cosine are omitted now.
- **No rule for central placeholders** lowered the filtered recall beside 6,000 vectors of norm 0.6 under `L2` from 1 to 0.98.

## Still open

- The coarse traversal measures each link's length and each norm again, so a node costs it up to three estimates. Two bits for each link would save that.
- A node without local vectors fetches those of the entry points each time that list changes, if the field has bands.
- It cannot tell that no further group is near, so beside many clusters it uses its whole budget.
- A search whose results lie within one large group still doubles its beam on codes that cannot order it, and then scans a small index.

## Tests

`crates/graph/tests/graph/norm_bands.rs` and `tests/test_long_groups.py`.
