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

## A second rule, which was reverted

The observations above describe the query. These trials used 21, also of the nearest cell and its members, logged by an instrumented build. Each data set had 400 to 5,000 first queries at the default effort, and the table
assumes that a scan misses nothing. The thresholds were fitted on the series data and `text` at 2M, except the limit on the radius, which also used `text` in 768 dimensions.

| A further scan if | Recall of the series: 540,000; 1.5M | Other products that scan | `text` queries that scan, 2M |
|---|---|---|---|
| Never | 0.788; 0.700 | 0%; 0% | 0% |
| The first rule holds | 0.958; 0.944 | 5%; 2% | 4.2% |
| The same, and the query is 2 interquartile ranges beyond the cell's median member | 0.912; 0.889 | 2%; 1% | 1.0% |
| The same from a relative distance of 0.36, and the cell's squared radius is below 0.235 of the background | 0.916; 0.894 | 4%; 2% | 0.2% |
| Boosted trees on all observations say so, cross-validated | 0.981; 0.963 | 5%; 3% | 0.1% |
| The hits are beyond a threshold that grows with the *dispersion* of the members' distances | 0.951; 0.934 | 4%; 2% | 0.6%, but 13% in 768 dimensions |
| **The threshold also grows with the relative distance, and that radius is below 0.265** | 0.962; 0.963 | 12%; 6% | 0.2% |

I had expected the query to stand out among the members of its cell. It does so no more than a far `text` query. What differs is the cell: that of a far `text` query is wide or mixes topics. So the rule recognizes
a kind of data more than a kind of query, and looser categories escape it.

**Attempt.** Commit 6d7c03eb applied the last rule up to 2^21 vectors, to searches without a filter, or with one that accepts over half of the vectors. Under a narrower filter all hits are far.
At 540,000 vectors, 1,200 first queries had 0.950 to 0.969 on 20 graphs, in place of 0.764. Looser categories had 0.91. At 1.5M there is only the table's estimate.

**Cost.**

| Queries | Further scans |
|---|---|
| Ordinary products of the series data, 540,000; 1.5M | 12%; 6%. By calculation that is about 3 times their codes. |
| `text`, 540,000; 2M | 0.5%; 0.2%. A seventh of them read the members of one cell. |
| Unrelated queries on the same | 0.5%; 1.6% |
| `text`, 250,000 × 768; `catalog`, 600,000; 150,000 MiniLM embeddings of package descriptions | None |

The marketplace workload at 2M read 35,600, 34,700 and 32,000 codes for each search, and 36,400, 33,500 and 33,200 before, in alternating runs on one index.
A primary and a replica with other shard counts gave equal answers and scan counts under writes, with each of the three metrics.

**Why it was reverted.** An independent tester (a model), whose part was this change, tried a plain Gaussian mixture, which none of the data sets above resembles. Its cells have a low dispersion, so the threshold fell to where
ordinary members have their neighbors. At 540,000 vectors 15% of the ordinary searches scanned, and the mean search read 32,100 codes in place of 3,200. At 1M it was 20%, and 69,600 in place of 3,500. Their recall was 1.000 either way.
A fit that also keeps the first rule's threshold on the hits was not tested on such data.

**Tests.** `test_find_the_series_of_a_product_among_*` in `tests/test_distant_clusters.py`. That of 540,000 vectors is expected to fail.
With 400 queries, that of 300,000 had 0.957 to 0.977 on 14 graphs, near its limit of 0.95, so it now has 1,200. They are sent in one pipeline: between batches, calibration raised the effort so far that the test of 540,000 passed.
