# Small inner products tied in the score

Found as a lead by an independent check, of search.

**How it showed.** Under `IP`, 20,000 vectors and queries of norm 0.0001 had a recall of 0.001, in exact searches too.

**Cause.** Every stage ranked by the score, 1 − dot product, in 32 bits. That has steps of 6e-8, so such products were all ties, and the key decided.
`measured_recall` counts a tie as found.

**Fix.** Estimates, exact distances and a holder's replies are the negated product. The 1 is added for the reply and for the comparison with a radius,
so scores and the matches of a range have not changed. Recall is as for unit vectors.

**Cost.** Hits with equal scores are in the order of their products, and only then of their keys. The meaning of a holder's reply has changed within the
unreleased wire version 3. A radius is still a 32-bit score, so a range cannot separate such products.

**Test.** `test_order_inner_products_that_are_too_small_to_change_the_score` in `tests/test_unevenly_scaled_vectors.py`.
