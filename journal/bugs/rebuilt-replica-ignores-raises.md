# A rebuilt replica ignored later raises of the effort

**Found by** an independent check, as a lead from reading the code.

**How it showed.** A replica that had once measured its rebuilt graph kept that level when the primary raised its own, for example for a
mass delete or for queries that another node had sampled.

**Cause.** A local calibration always took precedence over the replicated one.

**Fix.** A rebuilt replica uses the higher of the two levels.

**Cost.** It can no longer search with less effort than the primary.

**Test.** `follow_a_later_raise_of_the_primary_on_a_rebuilt_graph` in `crates/store/tests/search/calibration.rs`.
