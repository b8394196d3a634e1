# A donor that caught up while it copied a chunk was taken for damaged

Found by an independent tester (a model) of the core and the sync, by reading. A unit test confirmed it.

**Cause.** A vector that misses its fingerprint proves damage only if the donor was not behind when it copied the slot. The receiver judged that by the chunk's upper bound, which the donor reads afterwards.
A false `VectorMismatch` lost nothing, but made every serving node rehash its memory.

**Fix.** It judges by the manifest's cursor, which every donor has applied before it sends. Damage that a pass with an older manifest meets is reported by the next pass.

**Test.** `suspect_only_a_donor_that_is_not_behind` in `crates/transfer/src/vector_installer.rs`.
