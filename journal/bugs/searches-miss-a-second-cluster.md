# A search trusted the hits of one cluster, and missed another

Found by an independent tester (a model), whose part was the fixes of recall. Later testers found [further shapes](../far-hits.md#seeds-for-every-cluster): a second cluster that is smaller than a cell (0.62 to 0.76),
profile queries among many Gaussian clusters (0.87 to 0.92), and a range between two topics (0.84 to 0.89), which had no seeds at all.

**How it showed.** A query for the sum of two categories got 0.82 at `k` = 10 and 0.77 at 100, as in 0.4.0. One for a product of a brand of 90
got 0.89, where 0.4.0 turned to exact search and got 0.98. Under `IP` with norms that vary by 10%, queries for a rare brand got 0.81.

**Cause.** The traversal converged in one cluster, whose hits are near and not isolated, so [the search's own check](../far-hits.md) accepted them. Some products of the brand link only to their categories.
With bands of norms, no query counted as foreign.

**Fix.** A traversal whose hits are close to each other, or whose query lies outside their cells, continues from each other cluster and from the cells that mix tiny ones, also in a range. Hits that are scattered over distant cells lead to a scan, and so does a foreign query with bands.

**Cost.** About half of the `text` queries measure all centroids, about 0.1 ms at 19M. Most queries for such a brand scan.

**Tests.** `tests/test_distant_clusters.py`, and `crates/graph/tests/graph/between_clusters.rs`, which also compares the answers of a pinned version.
