# With `SQ4`, a range missed 1.3% of its matches

**Found** while [the variants of a product](fine-codes-misorder-variants.md) were fixed, and kept as a known issue.

**How it showed.** Ranges of ten matches on embeddings of 192 dimensions found 0.987 of them, where 0.99 is promised.

**Cause.** The radius was compared with a fine distance, whose error is as often positive as negative.

**Fix.** [A margin of one standard deviation](../fine-codes.md#a-margin-for-the-radius). A hit within it is reported at the radius, so no reply has a distance beyond that.

An independent tester (a model) of that fix found that duplicate checks under `IP` still had 0.87, and 0.6 before it: there the error does not shrink with the distance, so all matches lay within it.
A range is now repeated with the vectors if a node within four deviations beyond its radius is a near-duplicate of the query, which means that the deviation exceeds 2% of the way from its least possible distance.

**Cost.** Such a range needs a holder on a `remote` replica. Of ordinary ranges, about 3% of the hits lie beyond the radius by their vectors, in place of 1.2%, by a few tenths of a percent of it. A negated range lacks those. With `SQ8` all shares are a tenth as large.

**Test.** `test_find_99_percent_of_a_range_with_fine_codes` in `tests/test_compression.py`, and `test_find_a_duplicate_within_a_radius_below_the_error_of_inner_products` in `tests/test_compressed_variants.py`.
