# `FT.TAGVALS`, `FIRST_VALUE` and `FT.CREATE` were refused below their limits

Found by independent testers (models), whose parts were queries and writes.

**How it showed.** 100 tags in 500,000 combinations, and one group with one value, exceeded 256 MiB. Unindexed fields used up the limit of 2,048 `VECTOR` fields.

**Cause.** `FT.TAGVALS` grouped by the stored value, and split the groups afterwards. `FIRST_VALUE` and `RANDOM_SAMPLE` never released a replaced value. The limit counted payload tables.

**Fix.** `FT.TAGVALS` adds each tag of a value to its group. A first attempt listed the tags before it charged them, and one that sorted the separators of `split` did the same; an independent tester (a model) got a node killed with each. A replaced value is released. The limit leaves out the payload tables that take new values, of which there is one for each slot size.

**Cost.** None.

**Test.** `test_charge_only_the_values_that_a_command_keeps` and `limit_the_vector_fields_of_all_indexes`.
