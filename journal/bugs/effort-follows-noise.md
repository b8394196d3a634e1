# The effort of a large index followed noise

Found in the runs at full size.

**How it showed.** At 19M the effort of filtered searches changed 24 times in 14 minutes, and raised the cost of all searches 1.7 times. A load ended three levels above the least.

**Cause.** Groups of probes near the target fell below it by chance, and only queries could lower what stored vectors had raised.

**Fix.** [A group must fall short significantly](../stable-calibration.md#at-19m), and an effort that rests on no query follows the stored vectors. The effort of unfiltered searches can still move by two or three levels, for a group
that really has 0.94.

**Cost.** A small group between 0.92 and 0.95 raises the effort later than before.

**Tests.** In `crates/calibration/src/tests.rs`: `lower_a_level_that_only_earlier_stored_vectors_have_needed`, `prefer_easy_queries_to_a_few_unusual_stored_vectors` and
`rarely_raise_the_level_for_a_class_that_is_slightly_above_the_target`.
