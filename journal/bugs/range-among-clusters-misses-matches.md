# A range near the mean of many clusters misses over 1% of its matches (open)

**Found** while [seeds for every cluster](../far-hits.md#seeds-for-every-cluster) were measured.

**How it shows.** Among 150 Gaussian clusters of 400,000 × 32, a range of 40 around a point near their mean finds 0.97 to 0.985 of its matches. It was 0.96. Ranges around documents, or between two, reach 0.99.

**Cause.** The matches are single extreme members of up to ten clusters. Few links lead to them, their centroids are not the nearest, and the radius is too near for the rule that scans.

**Tried.** A scan whenever seeds add nodes near the radius doubled the cost and gained nothing. Reading 185 cells for every range reached 0.989. A scan of all cells finds all.

**Test.** `tests/known_issues/test_range_among_clusters.py`, which is expected to fail.
