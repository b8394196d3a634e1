# Bug 71: a new cluster stayed down in two simulation seeds

**Found by** the simulation, in seeds 430 and 8799 of an earlier commit. Commit 119a5ef narrowed the fault model for it.

**Cause.** After an interrupted first formation, one voter committed entries alone, and then lost its disk. Commit 0ffc2a8
fixed that by keeping empty voters in the group, but the narrowing stayed.

**Fix.** The narrowing is removed from the simulation and from `docs/guarantees.md`. The witness rule of
[bug 1](01-stale-voter-forms-group.md) would have brought the outage back, which is why a promise makes an empty voter a witness.

**Test.** `start_a_new_cluster_after_an_interrupted_first_formation` in `simulation/formation_scenarios.rs` interrupts 200
first formations and then empties a disk.
