# `FAILOVER FORCE` before the cluster's first record started another cluster

**Found by** an independent check that reviewed unreleased work.

**How it showed.** A replica whose log held only membership entries was forced. The old primary then
reported another cluster, and never followed.

**Cause.** The lineage takes its cluster id from the first record, which the forced node wrote anew.

**Fix.** A node without any record is refused, like an empty one. It has no data to preserve.

**Cost.** None.

**Test.** `test_refuse_to_force_a_node_whose_log_ends_before_the_first_record` in
`tests/failover/test_forced_histories.py`.
