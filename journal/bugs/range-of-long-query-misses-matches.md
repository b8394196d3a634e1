# A range missed the matches of a query that is much longer than the vectors

**Found by** an independent tester (a model), whose part was the core. 0.4.0 has it too.

**How it showed.** Under `L2` and among unit vectors, `VECTOR_RANGE` found 0.98 of its matches for a query of norm 30, and 0.70 for one of 300.

**Cause.** Each estimate includes the squared norm of the query after its rounding to 8 bits. That error grows with the square of the norm, and the error bounds only with the norm.

**Fix.** The error is equal for all vectors and can be computed, so a range adds it to the radius with which it compares codes.

**Cost.** One pass over the query for each scanned batch.

**Test.** `test_find_the_matches_of_a_range_around_a_query_that_is_not_normalized` in `tests/test_distant_clusters.py`.
