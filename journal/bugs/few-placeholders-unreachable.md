# A few placeholders were missed where they were the nearest

Found while testing [the treatment of hubs](16-hubs-end-searches.md).

With 20 zero vectors among 40,000, queries of norm 0.6 had a recall of 0.5 to 0.65, and filtered ones 0.8. The zero vectors
were their nearest neighbors. There were two causes:

- A central vector is a result for queries in every direction, but only rows that were linked after it lead to it. The
  entry points now include one, chosen from the inserts and the audit. Data of few dimensions has none.
- Equal vectors link to each other in a line. A row with just those two links was pruned by codes, under which one
  occludes the other, so the line fell apart. Candidates below the noise floor of the codes are now kept.

Recall is 1.000 and 0.998. A few late copies of the center of one category among many are not entry points.

Test: `return_each_of_a_few_late_placeholders_where_they_are_nearest` in `crates/graph/tests/graph/hubs.rs`.
