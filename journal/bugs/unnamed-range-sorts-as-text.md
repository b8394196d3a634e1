# `FT.AGGREGATE` sorts the distance of an unnamed range as text

Found by an independent tester (a model) of clients and connectors. Fixed.

**How it showed.** `LOAD 1 @__v_score SORTBY 1 @__v_score` on a `VECTOR_RANGE` gave the distances 0, 1, 16, 25 in place of 0, 1, 4, 9.

**Cause.** The search resolves that default name for a range, but the pipeline knew only the named ranges as numbers.

**Fix.** The pipeline also knows the default names, as numbers that a row has only if it loads them. Other rows are unchanged.

**Test.** `test_sort_by_the_default_distance_name_of_a_range` in `tests/test_aggregation.py`.
