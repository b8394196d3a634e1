# A range near the mean of many clusters missed over 1% of its matches

**Found** while [seeds for every cluster](../far-hits.md#seeds-for-every-cluster) were measured.

**How it showed.** Among 150 Gaussian clusters of 400,000 × 32, a range of 40 around a point near their mean found 0.97 to 0.985 of its matches. So did one around the mean of five documents.

**Cause.** The matches are single extreme members of up to ten clusters. Few links lead to them, their centroids are not the nearest, and the radius is too near for the rule that scans.

**Tried.** A scan whenever seeds add nodes near the radius doubled the cost and gained nothing. Reading 185 cells for every range reached 0.989.

**Fix.** A range [scans all cells](../far-hits.md#ranges-among-clusters) if the hits around its radius lie in three separate clusters. The recall is 0.997 or more for each kind of query on that data.

**Cost.** Such a range reads 200,000 codes in place of 60,000 at 400,000 vectors, and that grows linearly. Half or more of the ranges between two documents scan too, although they had 0.995.

**Test.** `test_find_99_percent_of_a_range_near_the_mean_of_gaussian_clusters` in `tests/test_distant_clusters.py`.
