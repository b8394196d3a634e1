# A stop word with `FILTER` matched everything

Found by an independent tester (a model), whose part was queries.

**How it showed.** `FT.SEARCH i the FILTER price 0 100` returned every document in that range, and so did `GEOFILTER`, `INKEYS` and the `RANGE` of `FT.HYBRID`.

**Cause.** The parser joined the options and the query in one conjunction. A conjunction drops an operand that is no condition, whereas a whole query without a condition matches nothing.

**Fix.** The parser marks the query as `Filter::Query`, and the compiler applies one rule to it and to the root.

**Cost.** None.

**Test.** `test_match_nothing_for_a_query_without_a_word_whatever_restricts_it`.
