# Bug 42: a drop resumed a paused backfill, or freed nothing

Found by two independent checks: semantics, and stress.

**How it showed.** With a backfill paused at the memory limit, `FT.DROPINDEX DD` of an unrelated index resumed it, and the kernel killed the node at every restart. On a full disk the node never served again. A drop without `DD` at a limit freed nothing.

**Cause.** One pass both added and freed. A rewrite always brought a document to the newest catalog version, so freeing a reference also indexed the document.

**Fix.** A document can be rewritten at its old version: encoding gives it only the tables of the indexes that contain it. The sweep became three passes with their own cursors. One deletes the documents of `DD`. One walks the labels of each dropped table, and one backfills. Only the backfill waits at a limit. The first two need no new replicated state: the catalog lists the deletions, and a new primary walks each dropped table once.

As first landed, the walk rewrote whole documents into the log below the disk reserve, and so blocked all writes, as an independent check found. It is now [charged to the disk](49-deletes-pass-the-limits.md).

**Cost.** That walk, at each change of primary, while a dropped table holds vectors.

**Tests.** `keep_a_backfill_paused_during_drops_field_deletes_and_expiry_changes` and `free_the_vectors_of_a_dropped_index_at_the_limit_and_while_growth_is_paused` in `crates/store/src/tests/memory_limits.rs`.
