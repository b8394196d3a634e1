# Bug 19: a hard group, and frequent queries, did not raise the effort

**Found by** an independent check that tested recall.

**How it showed.** On a catalog of near-duplicates, a group with 5% of the traffic and three times the usual distance stayed at recall
0.83. Traffic in which 16 queries made half of the searches stayed at 0.85, while `measured_recall` said 0.99.

**Causes.** A run of 32 probes could fall short of 0.95 by two of its own standard errors. These queries find all neighbors or none, so
that was 0.12. And the calibrator dropped a sample whose vector it already had.

**Fix.**

- A run is compared with the other probes. If its misses are beyond chance (a quasi-Poisson likelihood ratio of e⁸), it must reach 0.95
  with no tolerance. The runs overlap and have three lengths, so a group need not lie at an end of the order. The comparison uses the
  least level: at the current one, a group would vanish once it had raised the effort. Misses that no traversal avoids are left out,
  so three unlucky queries cannot turn a large index into scans.
- The window has the last 1,024 samples with their weights, besides the last 1,024 distinct queries. A repeated query is measured once for
  each state of the graph. The weighted mean must reach the target, and is the `measured_recall`. The 100 largest weights are made equal,
  or three samples of a peak could decide it.
- Only distinct queries lower the effort, so a health check cannot.

**Not built.** Removing the tolerance for all runs: about a hundred are tested, and some fail by chance on any data.

**Cost.** Traffic with a hard group or a hard frequent query gets a higher effort for all its searches.

**Tests.** `report_the_recall_of_traffic_with_a_frequent_query` in `crates/store/tests/search/calibration.rs`;
`raise_the_level_for_a_minority_whose_queries_miss_all_or_nothing` and `weigh_queries_by_their_frequency` in
`crates/calibration/src/selection.rs`; the unit tests of `groups.rs` and `query_window.rs`.

**Result.** Before the graph's fix for hubs, in three seeds, the group got 0.985 to 0.998 at an effort of 288, and the frequent queries
1.0 at 288 to 640. With that fix both reach 1.0 at the least effort, so those two cases no longer exercise this one.
