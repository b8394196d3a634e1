# A majority of placeholders shortened searches under `IP`

Found while extending [the placeholder matrix](../placeholder-matrix.md).

**How it showed.** With 36,000 noisy copies of the mean direction and 4,000 other vectors, a beam of 32 with the default slack had a recall of 0.957.

**Cause.** Under `IP` the slack is [measured from the norm of a typical vector](loose-cluster-ends-search.md), as seen from the center of the
data. That was the second largest among eight entry points, which is a placeholder's if seven of them are placeholders.

**Fix.** It is chosen among all 256 sampled entry points, leaving out those less than half as far from the center as the fourth farthest.
Recall is 1.000. An `IP` search reads 256 norms instead of 8; that cost was not measured apart. Above about 98% of placeholders the sample
can still lack four other vectors, and only the calibration then raises the effort.

**Test.** `keep_the_recall_of_inner_products_when_most_entry_points_are_placeholders` in `crates/graph/tests/graph/hubs.rs`.
