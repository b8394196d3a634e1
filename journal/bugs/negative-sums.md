# Negative sums were one unit too low

Found by an independent tester (a model), whose part was queries.

**How it showed.** `floor` of a `SUM` of -5 was -6.

**Cause.** xsum 0.1.6 rounds a negative sum away from zero whenever no lower bit is set. The tests compared sums at the 12 digits of a reply.

**Fix.** `ExactSum` replaces the library: 34 integer limbs, and one conversion at the end. The published alternatives did not fit. fsum keeps a list of floats, so a sum that overflows on the way depends on the order of the rows, which differs between nodes. The exact sum of the crate `accurate` has tables of 2,048 floats, too large for one group.

**Cost.** None measured. A group takes 0.6 KiB in place of 0.7.

**Test.** `round_like_the_sum_of_exact_fractions`, against rational numbers, and `test_round_negative_sums_once`.
