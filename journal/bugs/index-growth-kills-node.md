# One `HSET` or a pipeline of `FT.ALTER` got a node killed at every start

Found by an independent tester (a model) of stress and limits.

**How it showed.** In 1 GiB, the 65,537th document with 100 `NUMERIC` and four `VECTOR` fields killed the node. So did adding 20 fields to each of 600 indexes, although no document had them.

**Cause.** All 400 columns grew to a whole segment at that write: 600 MB, charged as 13 KB. `FT.ALTER` created 1 KB for each field in each stripe of each index, and was charged nothing.

The backfill also compared each document with the new fields of all 600 indexes before their prefixes, so a restart accepted no write for minutes.

**Fix, cost.** See [filter memory](../filter-memory.md). Beyond about ten numeric columns, filters on a segment that is not yet full read them under the field's lock.

**Test.** The tests of `crates/filter/src/column.rs`, and `allocate_no_more_than_the_charge_in_apply_and_in_a_restart` in `crates/store/tests/memory_charges.rs`.
