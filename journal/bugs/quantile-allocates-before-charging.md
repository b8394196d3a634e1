# One `QUANTILE` of a list got a node killed

Found by an independent tester (a model), whose part was queries.

**How it showed.** A read-only user split a tag of 80 numbers in 400,000 equal rows, and the kernel killed the node.

**Cause.** Equal rows reach a reducer as one row with a count. It stored all copies, for each reducer of the group, and only then reported the bytes.

**Fix.** A reducer gets the pipeline's memory account, and charges each growth before it allocates.

**Cost.** None.

**Test.** `test_charge_the_numbers_of_a_quantile_before_they_are_stored`.
