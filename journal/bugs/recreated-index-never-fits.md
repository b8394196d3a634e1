# An index above 65% of the limit could not be recreated

Found by an independent check: memory and disk limits.

**How it showed.** `FT.DROPINDEX` and the same `FT.CREATE` on an index at 75% of `--max-memory` left the backfill paused at under half, and every write got `OOM`.

**Cause.** The backfill went in the order of the keyspace. The slots that it freed in the old table were scattered, so none was cleared.

**Fix.** A backfill first takes the documents of dropped tables, in the order of their slots. It needs room for about 1/16 of the old table.

**Cost.** Each backfill reads the labels of all dropped tables once.

**Test.** `recreate_an_index_that_takes_most_of_the_memory` in `crates/store/src/tests/memory_limits.rs`.
