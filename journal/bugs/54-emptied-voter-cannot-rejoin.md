# Bug 54: an emptied voter could not rejoin a full cluster

Found earlier.

**How it showed.** With `--max-memory 100mb` on all voters, the snapshot of a full primary was refused as too large.

**Cause.** A sync allowed 1/9 above the limit. A primary can hold more: free slots of 16 MiB plus 1/16, its last write, and a second code table.

**Fix.** A node whose limit and storage mode are no smaller than the primary's checks the snapshot against its machine instead. That is the rule by which it already keeps data beyond its limit. A larger allowance for all was rejected, because a small replica would then load the data and drop them in a loop.

**Test.** `test_rejoin_with_an_empty_disk_under_the_limit_of_a_full_primary` in `tests/storage/test_node_memory.py`.
