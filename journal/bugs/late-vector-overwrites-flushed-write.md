# The second stage could overwrite a newer vector in disk mode

Found by an independent tester (a model) of the core and the sync, by reading. A unit test confirmed it; it has not shown in a running node.

**Cause.** The second stage writes a whole chunk to the file, after it has replaced each vector that differs from a present one. It checked presence without the slot's lock.
If the applier was preempted after writing an absent slot and before marking it, and the write was flushed meanwhile, the chunk put the old vector over it.
The next read would have failed its checksum, and the node would have synced again.

**Fix.** Presence is checked under the lock that the writer holds. It costs one more lock for every 64 slots.

**Test.** `keep_a_flushed_vector_whose_writer_has_yet_to_mark_it_present` in `crates/vectors/src/install.rs`.
