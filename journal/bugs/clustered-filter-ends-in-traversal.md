# A filter that rejects most neighbors ended in a traversal that missed clusters

**Found** while [the recall of opposed filters](filtered-recall-falls-with-size.md) was measured.

**How it showed.** The 7 to 9% of the opposed filters that a traversal answered had a recall of 0.92 at 19M, and 0.968 at 4M.

**Cause.** These queries are about as near to many categories, so their last hit has the rank that an independent filter would give it. But the matches lie in a few of those categories, and the traversal enters only some.

**Fix.** A hard traversal is [abandoned for the cell search](../far-hits.md#filters-that-follow-the-clusters) if its filter rejects most neighbors, and accepts a share of the expanded nodes that chance does not explain.
At 4M these queries have 0.985, and 0.983 at `k` = 100. It was not measured at 19M.

**Cost.** They read twice the codes, in the same CPU time at `k` = 10 and in 1.6 times as much at 100. Correlated filters of 20% read 5% more codes at `k` = 10, and 25% at 100. Independent ones read up to 5% more.
The first version also abandoned narrow correlated filters, which raised the marketplace's codes at 1M by 1 to 20%. A filter that accepts four times its share is now spared, and five alternating runs differ by less than their noise.

**Test.** `abandon_a_hard_traversal_only_if_its_filter_depends_on_the_clusters` in `crates/graph/tests/graph/clustered_matches.rs`.
