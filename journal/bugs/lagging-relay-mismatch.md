# A lagging relay was taken for a damaged donor

**Found by** an independent check that read the sync's code. It was not seen on a running cluster.

**Cause.** A second stage reported `VectorMismatch`, and had all donors check their memory, if a vector did not match although the
manifest was at least as new as the first stage. Donors have applied the manifest's entry, but a relay can be behind it.

**Fix.** A rejected vector counts only if its own chunk comes from a source at or after the first stage's entry.

**Test.** `suspect_only_a_source_that_is_not_behind` in `transfer/src/second_stage.rs`.
