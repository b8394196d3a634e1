# A stalled write of a dropped store landed in the reloaded one

**Found by** an independent tester (a model), on consensus.

**How it showed.** One write of a lone primary's vector flusher stalled for 20 s. The node reloaded its files meanwhile, updated all vectors and wrote a checkpoint. The stalled write then replaced some of them, and the log was gone.

**Cause.** Both stores write to one file through hard links, and nothing waited for the old flusher.

**Fix** (`vectors/src/write_buffer.rs`). A table that adopts a file first closes the earlier buffers of that table and waits for their flush. A closed buffer writes nothing more.
Joining the flusher in `Drop` was rejected: it would stall whichever reader drops the store last, and a backup can keep that store beyond the reload.

**Cost.** A reload waits for a stalled write.

**Test.** `adopt_a_file_only_after_the_stalled_flush_of_its_previous_table`.
