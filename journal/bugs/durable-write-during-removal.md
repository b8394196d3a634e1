# A durable primary acknowledged a write on one disk during `VOTER REMOVE`

**Found by** an independent check, as a lead; the simulation confirmed it.

**How it showed.** With `--durability durable`, a write was admitted with two voters and appended after the second was removed.

**Cause.** The number of voters was checked only before the write.

**Fix.** It is checked again before the acknowledgement. Such a write gets `TIMEOUT`.

**Test.** `acknowledge_no_write_on_one_disk_when_a_durable_primary_removes_its_last_follower` in `simulation/majority_scenarios.rs`.
