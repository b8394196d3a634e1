# An aggregation miscounted its total, ignored `%z`, and cut characters

Found by an independent tester (a model), whose part was plain use.

**How it showed.** A `FILTER` after a `SORTBY` left a total of 93 for 3 rows. `parsetime` dropped the offset. `lower` put `MÜLLER` and `Müller` in two groups, and `substr` returned half a character. `split` at `、` cut every character that shares a byte with it.

**Cause.** The total added the rows that the sort had removed, whether or not they would pass the filter. The functions worked on bytes, and on the civil time.

**Fix.** A `FILTER` resets the count of removed rows. `parsetime` uses the offset, and reads `%s`. `lower`, `upper` and `split` work on characters. `substr` keeps the byte offsets of Redis, and returns the characters that begin in its range, so consecutive ranges still make up the text.

**Cost.** During a rolling upgrade, nodes of the two releases differ in these answers.

**Test.** `test_evaluate_operators_and_functions` and `test_count_only_the_rows_that_pass_a_filter_after_a_sort`.
