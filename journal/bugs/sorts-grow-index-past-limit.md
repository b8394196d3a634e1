# Sorts grew an index past the memory limit

Found by an independent tester (a model) of memory, in the fix that [shares sort bounds](../filter-memory.md).

**How it showed.** Deep `SORTBY` pages on sparse `TAG` fields grew the index to 1.6 to 1.8 times `--max-memory` without a write. Writes then got `OOM`.

**Cause.** A sort that tightened a shared bound gave the block a bound of its own, for any number of blocks.

**Fix.** Sorts add at most one in 16 of a segment's bounds for a field and order.

**Cost.** Beyond that, a shared bound stays loose, and sorts read its blocks. Answers do not change.

**Test.** `add_little_memory_when_sorts_raise_shared_bounds` in `crates/filter/src/sort_bounds.rs`.
