# The upgrade from 0.3.0 got all voters killed at every start

Found by independent testers (models) of the operator's tools and of consensus.

**How it showed.** 500,000 documents with 10 of 200 `TEXT` fields used 64% of the limit in 0.3.0. In the same cgroup 0.4.0 was killed at each start. Twenty one-word fields took 1.65 times the memory.

**Cause.** 0.4.0 added lengths, word hashes and sort bounds: 12 bytes for each dense value, and 60 or more for each sparse one.

**Fix, cost.** See [filter memory](../filter-memory.md). A lookup of a sparse value is a short binary search, and a sort by a sparse text field reads more blocks.

**Test.** `index_short_texts_in_a_few_bytes_each_whether_dense_or_sparse` in `crates/store/tests/memory_charges.rs`.
