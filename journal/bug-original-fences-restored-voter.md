# The original cluster fenced a voter of a restored one

**Found by** an independent tester (a model), operator part.

**How it showed.** A restored cluster added a voter at an address that the original still listed. Once that voter restarted with the current
`--voters`, as the manual advises, the original's primary fenced it, and the restored cluster refused writes.

**Cause.** A voter of another cluster is [fenced](bug-10-second-cluster.md) if its flags have started that cluster. The test for that was only that it has `--voters` now.

**Fix.** A node that has ever been a read replica has joined its cluster by a command, and no other cluster fences it. The state shows that without a new
field: the voters that a leader has announced to such a node omit the node itself.

**Cost.** None. A second cluster of empty first voters is still fenced, since none of them has been a replica.

**Test.** `test_keep_a_voter_of_a_restored_cluster_at_an_address_that_the_original_lists` in `tests/failover/test_stale_flags.py`.
