# Removed fine codes stayed in memory, uncounted

Found by an independent tester (a model) of the sync.

**How it showed.** When a training removed the codes of a field with `SQ8`, `used_memory` fell to under a quarter, and the resident size did not.

**Cause.** The fine codes belonged to the graph, and were counted only while it had codes.

**Fix.** They belong to the code tables, and are freed with the last of those, after the searches that have pinned it. This costs nothing.

**Test.** `free_the_fine_codes_with_the_last_code_table` in `crates/graph/src/fine/mod.rs`.
