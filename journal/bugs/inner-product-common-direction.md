# A common direction lowered recall under `IP`

Found by an independent check of the fixes of recall.

Unit vectors whose unrelated pairs have a cosine of 0.69 had a recall of 0.84 under `IP`. Scans of codes missed the same
neighbors, so `measured_recall` did not show it.

An `IP` query is not centered. Unit vectors hardly vary along their mean, so the principal components missed that
direction, and it was most of the query's residual. An estimate takes residuals to be parallel, so it ranked the nodes by
their own residuals.

The direction of the mean is now the first vector of the basis under `IP`. A stored quantizer that misses a large part of
it makes a training due, and is replaced. Recall is 1.000, and 0.998 against 0.942 on products of 384 dimensions with a
cosine of 0.88. A query's whole norm now counts towards the quantization noise, so the first case re-ranks 200 vectors.
An index of 20,000 × 256 that 5ac28ac had written had 0.92 just after the upgrade, and 1.000 a second later.

Test: `find_the_largest_inner_products_among_unit_vectors_with_a_common_direction` in
`crates/graph/tests/graph/precision.rs`.
