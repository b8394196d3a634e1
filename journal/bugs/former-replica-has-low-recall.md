# Under a new primary, a replica of 0.4.0 kept a low recall

**Found by** an independent tester (a model), whose part was the fixes of this release.

**How it showed.** During an upgrade or a rollback, frequent queries for a brand had a recall of 0.5 on a replica of 0.4.0, and 1 on the new primary. Under a primary of 0.4.0 both had 1 after seconds.

**Cause.** The primary measured its own searches, which check their hits. 0.4.0 has no such check, and got the same levels and no missed nodes.

**Fix.** Before cluster version 5, calibration measures searches without the check. Another tester, whose part was the operator's tools, then found a filtered recall of 0.69 to 0.77: at the calibrated level this release read the cells, while 0.4.0 completed a traversal. So those
searches also choose their method by the costs of 0.4.0, and that replica has 1. The other differences between the two releases' searches, such as the margin of a hard traversal, are not modeled.

**Cost.** Until the upgrade is finalized, the effort can be as high as 0.4.0 needs, and `measured_recall` is below the new nodes' recall.

**Test.** `measure_searches_without_their_check_until_all_nodes_have_it` in `crates/store/tests/search/calibration.rs`, and `choose_the_method_of_the_former_version_for_a_probe` in `crates/graph/tests/graph/clustered_matches.rs`.
