# "Not in my category" missed the nearest matches

Found by an independent tester (a model), of public reports. The second case was a known issue.

A product of a series with a filter that excludes its category had a recall of 0.70, also after calibration. In a field without codes, the first queries that exclude their department had 0.91.

## Causes

- The cell search ended once 280 candidates were stable within 22, which can hide all ten hits. At 1M it reads 5% of the matches, so it often meets no product of the series at all.
- The filtered traversal narrows its distance margin with the rank of its last hit among all nodes. That holds for an independent filter. With codes, an unexpected rank abandons the traversal; without them it only narrowed the margin to 4%.

## Fix

A cell search also needs its ten nearest matches to be stable, and its hits are [judged](../far-hits.md) like any others. No rank beyond the expected one narrows the margin, which raised the second case to 0.996 for 43% more reads.

The work bounds of `cells.rs` had been loosened, which hid poor cells: the first refresh clustered each 2,048 nodes by themselves, so every centroid mixed several clusters until the index had grown. It now takes one such part, whose cells the others join and split.

## What remains

If every product has a rare brand, such a query looks like any other with a broad filter. It is widened only if it happens to meet an isolated hit: the entry on the decision has the figures.

## Tests

`crates/graph/tests/graph/rare_directions.rs` and `cells.rs`.
