# A lagging replica without vectors refused searches of an index that its holder had dropped

**Found by** an independent check that tested limits.

**How it showed.** A `remote` replica behind 10 Mbit/s lagged by 6 s during a reindexing. From `FT.DROPINDEX` of the old index on the primary
until the replica had applied the alias change, its searches got `LOADING`. `FLUSHALL` had the same effect.

**Cause.** A holder kept [overwritten vectors](68-holder-forgets-vectors.md) for a reader that is behind, but no dropped table.

**Fix.** A holder also keeps the tables, and releases a dropped one once its readers have passed the drop
(`holder/src/recent_versions.rs`). It releases it earlier if the store needs that memory within its limit.

**Cost.** While a replica without all vectors is connected, the memory or file of a dropped index is freed up to 2 s after that replica has applied the
drop. The limit is checked once a second.

**What remains**, found by another independent check. The primary clears the slots of a dropped index in steps before it removes the table. Those
vectors pass through the undo log, so an index above a sixteenth of the memory limit still fails. No fix was tried. The file below has an expected failure for that overflow, which it causes by overwrites.

**Test.** `keep_a_dropped_table_for_a_reader_that_is_behind_while_memory_allows` in `crates/holder/tests/positions.rs`.
