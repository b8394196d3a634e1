# The original cluster fenced a voter of a restored one

**Found by** an independent check (operator).

**How it showed.** A restored cluster added a voter at an address that the original still listed. Once that voter restarted with the current
`--voters`, as the manual advises, the original's primary fenced it, and the restored cluster refused writes.

**Cause.** A voter of another cluster is [fenced](10-second-cluster.md) if its flags have started that cluster. The test for that was only that it has `--voters` now.

**Fix.** A node that has ever been a read replica has joined its cluster by a command, and no other cluster fences it. The state shows that without a new
field: the voters that a leader has announced to such a node omit the node itself.

**Cost.** None. A second cluster of empty first voters is still fenced, since none of them has been a replica.

**Two more ways**, found with a group that starts directly on a backup:

- A voter that began empty, or lost its disk, had never been a read replica, and was fenced. A node that has fetched its data from a leader is
  now fenced only if all its voters are the claimant's. So a mistaken group with a voter that the claimant lacks goes on if each of its members has had to fetch its data.
- A backup that waited for its other voters obeyed the original's primary, and replayed the writes that the restore was to undo. It now obeys only
  a primary that shares this node and another voter with its `--voters`. The first version dropped that guard with the new group's first entry, and its
  test failed: the guard must last until the first commit. A restored group at two or more of the original's addresses still joins the original.

**Tests.** `test_keep_a_restored_group_at_an_address_that_the_original_lists` in `tests/failover/test_new_group.py`, and `test_keep_a_voter_of_a_restored_cluster_at_an_address_that_the_original_lists` in `tests/failover/test_stale_flags.py`.
