# A product of a small series misses its series among loose categories (open above 2^19 vectors)

**Found by** an independent tester (a model), whose part was the core.

**How it showed.** Among 150,000 or 400,000 products in 500 loose categories, 2% were in series of 12 from any categories. New products of a series had a recall of 0.85 to 0.87, while `measured_recall` was 0.99.

**Cause.** The traversal converges in the query's own category. Its hits there are not isolated, and the category is so wide that the query is not foreign.

**Tried.** No observation separates these queries from ordinary ones. On four such data sets, and 3,000 `text` queries at 4M:

| A scan if | Least recall of the series | Other products that scan | `text` queries that scan |
|---|---|---|---|
| Before | 0.74 | 0% | 0.2% |
| The excess product is over 0.4, in place of 2 | 0.967 | 3% | 14% |
| A logistic model of 11 observations says so | 0.954 | 1.5% | 0.8% |
| **The hits are beyond 1.75 squared radii of the nearest cell, and its centroid beyond about 1.2** | 0.970 | 4% | 3.6% |

At 4M a scan reads 80 times the codes of an ordinary search, so even the model would raise their mean by half, and at 19M several times.

**Fix.** The last rule applies up to 2^19 vectors, where a scan takes about 1 ms. The tester's script now gives 0.96 to 0.98. At 530,000 vectors a second tester measured 0.72 to 0.75 at first, and 0.93 once calibration had seen 10 s more of that traffic.

**Cost.** In such a small index, about 4% of the ordinary searches among loose categories scan. Another tester measured 2 to 2.7 times their codes at 400,000 vectors, and 1.4 to 1.9 times their CPU time.
A query with unrelated noise of 0.7 of its norm scans in two thirds of the searches, at 2.7 times the CPU time and for no gain. It differs from a series query only in that no product shares its direction, which only the scan shows.

**Test.** `test_find_the_series_of_a_product_among_loose_categories` in `tests/test_distant_clusters.py`. Its case of 540,000 vectors is expected to fail.
