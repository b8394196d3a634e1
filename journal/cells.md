# Cells and sketches for sparse matches

A traversal costs in proportion to the rank of its last result among all nodes, and a scan in proportion to the matches. With a filter
that rejects the region around the query, both grow linearly with the index.

## Decision

- **Cells** are a k-means partition of the codes into about 6√n parts, from 32,768 slots on. A slot's cell and the centroids are in deltas,
  snapshots and the link digest, so no replica computes them.
- An insert takes the nearest centroid among the cells of its neighbors, so its cost does not depend on the number of cells. The primary
  *refreshes* a cell whose members have changed enough: it splits it, recomputes its centroid and moves members. The same step builds the
  cells of a directory of an earlier format: 4M nodes took under 80 s on 4 cores.
- **Sketches** hold 16 bits for each node and `TAG` or `NUMERIC` field, in pages of 64 members of one cell. A filter selects a superset of
  its matches from them without listing all matches. Only the nearest selected nodes and a sample are checked against the filter index at
  the pinned position, so sketches and pages may differ between nodes while answers do not.
- A **cell search** reads the matches of the nearest cells, and follows the links among the nearest matches. It ends once the second half
  of its work has replaced at most 8% of its 280 candidates, or 12% of 1,360 for `k` = 100. Cells that say little about a query thus cost
  time and not recall. [Recall and cost of filtered searches](filtered-recall.md) has the measurements behind that rule.
- [Short codes](short-codes.md) came later, and changed the figures of that rule.
- **One cost model** (`graph/src/search/filtered/cost.rs`) prices a traversal, a cell search and a scan in measured codes.

## Measurements

`experiments/cells` has the simulations, on the marketplace data.

Thousands of matches that cells alone must read for a recall@10 of 0.97 at 20M, with 16,384 and with 65,536 cells:

| Filter | 1% | 5% | 20% |
|---|---|---|---|
| All matches | 200 | 1,000 | 4,000 |
| Independent | 37, 23 | 113, 64 | 297, 157 |
| Opposed | 73, 51 | 283, 216 | 1,132, 896 |
| Conjunction | 58, 38 | 288, 225 | 1,290, 973 |

So cells alone save an opposed filter only a factor of 3 to 4: far from the query, all centroids are at nearly the same distance. Links
among the matches help. Recall@10 and @100 at 5M with 20,000 cells and an opposed filter of 20%:

| Matches read, expansions | Recall |
|---|---|
| 32,000 from cells, none | 0.721, 0.662 |
| 32,000 from cells, 1,000 | 0.940, 0.934 |
| 32,000 from cells, 3,000 | 0.962, 0.972 |
| 100,000 from cells, 1,000 | 0.966, 0.967 |
| 32,000 at random, 3,000 | 0.924, 0.946 |
| None, 4,000 | 0.769, 0.634 |

With a conjunction of 5%, the second row has 0.953 and 0.943, and the fifth 0.841 and 0.823.

## Rejected

| Alternative | Reason |
|---|---|
| Slots in the order of cells | Each move would renumber a node in links, labels and filter indexes |
| A bit set of all matches for each search | It is linear in the matches |
| Expansions through rejected nodes, or over two hops | No more recall for the same cost |
| A hierarchy of centroids | Measuring all of them is a small part of a cell search |
