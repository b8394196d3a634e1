# Two chosen keys made every checkpoint, backup and snapshot unloadable

Found by an independent tester (a model) of the operator's tools.

**How it showed.** After two `HSET`s with keys of 128 bytes, `SAVE` and backups succeeded. But no voter restarted, no replica synced and no backup restored: `the key at offset 459 is out of order`.

**Cause.** A chunk lists keys by XXH3-64 with the seeds 0 and 1, and the loader demanded that these ascend strictly. XXH3 has collisions that hold for both seeds. A chunk's parts also continued by those hashes.

**Fix.** Keys with equal hashes are ordered by half of their SHA-256, which is computed only then. A rank in a message has it as an optional third element, so no golden bytes change.
The loader accepts such keys in any order, so the files that 0.4.0 wrote with them load. Sending all such keys as one unit was rejected: a write to one would have lost the others.

**Cost.** A node of 0.4.0 still cannot load such keys.

**Test.** `crates/store/tests/snapshot/colliding_keys.rs`.
