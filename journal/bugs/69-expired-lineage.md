# Bug 69: a replica that missed over 4,096 leaderships never followed again

**Found by** an independent check (consensus).

**How it showed.** The replica reported that the primary might have an old disk.

**Cause.** The lineage keeps the first and the latest 4,096 leaderships. The replica's own had expired, which looked like a fork.

**Fix.** A state that ends before the primary's oldest recent leadership counts as superseded: the replica fetches a
snapshot and keeps its old data aside. Calling it a prefix would have deleted data that nothing can check.

**Test.** `replace_a_state_whose_leadership_has_expired` in `crates/model/src/lineage.rs`.
