# Frequent queries missed rewritten neighbors, or scanned for ever

**Found by** an independent tester (a model), whose part was the fixes of this release, and by a run at 18M. A regression of dd204213.

**How it showed.** Frequent queries for a brand fell to a recall of 0.57 to 0.8 while their neighbors were rewritten, and a rebuilt replica had 0.92 for them at first. At 18M the most frequent query still scanned, which halved the capacity.

**Cause.** Such a query skipped the check of its hits, and ranked the neighbors that its last measurement on the primary's graph had missed. One that missed over a fifth was refused.

**Fix and cost.** [The planner keeps a list of all near nodes](../listed-queries.md), whatever the links find. Another such tester showed that its first version, which kept 39 bits of the query's hash, answered
an unrelated query from a list. It now keeps all 64.

**Test.** `keep_the_list_of_a_frequent_query_complete_under_writes` in `crates/store/tests/search/scan_levels.rs`.
