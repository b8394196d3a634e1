# The shard count changed the memory of indexes without vectors

Found by an independent tester (a model) of stress and limits.

**How it showed.** 800 keyword indexes of 300 documents fitted 1 GiB at 64 shards, took 18 to 26% more at 48, and got a replica or a restarted primary killed at 256.

**Cause.** Each stripe had a filter index for each index, with its own fields and terms.

**Fix, cost.** At most 16 groups of stripes share them: see [filter memory](../filter-memory.md). Loading and updating such an index uses 16 tasks for each field and segment, where it had 64 or more.

**Test.** `allocate_no_more_than_the_charge_in_apply_and_in_a_restart` in `crates/store/tests/memory_charges.rs` restarts each store at 4, 48 and 256 shards.
