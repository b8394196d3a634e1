# A test failed on `LOADINGDATA` from a node that had just stopped leading

Found by CI, once: `test_stay_in_the_cluster_after_a_force_on_a_replica_from_a_backup`.

**How it showed.** The test restarts a superseded primary and polls its digest. The poll got `LOADINGDATA the node is not serving yet: state is syncing`, which `wait_until` did not retry.

**Cause.** Two faults. The harness retried `LOADING`, a `ConnectionError` in redis-py, but not the newer `LOADINGDATA`, which any poll can get after a write on its connection. And the node chose the prefix by a flag that the write pipeline clears only at its next batch, up to 10 ms after the store is gone. On an idle machine the sync begins within that time.

**Fix.** `wait_until` retries both. A node counts as accepting writes only while it serves.

**Cost.** None.

**Test.** The test above. The 10 ms window cannot be scripted from outside, so no test fails reliably without the fix.
