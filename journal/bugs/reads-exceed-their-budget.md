# Reads got their node killed, and their idle buffers made it refuse writes

**Found by** independent testers (models), of stress and of queries, in cgroups of 1 GiB with default limits.

**How it showed.** The kernel killed a node under filtered `KNN` searches from 200 connections, wide `VECTOR_RANGE` terms, a large `k`, a query of
10,000 words beside price updates, and 500 such queries at once. After searches with `k` = 200,000, an idle node refused all writes.

**Cause.** Only allocations that their author had charged counted toward the budget of reads. A ranked search also kept 16 bytes for each term and
changed document, a client was charged for the text of a query and not for its parsed form, and the pool kept eight contexts per core, of up to 25 MB each.

**Fix.** The allocator [counts each read](../read-memory.md). Statistics keep sums instead of a row for each changed document. The parser's allocations are
measured. Kept buffers are bounded in bytes.

**Cost.** Unused capacity now counts, so a read close to the budget can get `OOM` where it was answered. In `MULTI`, the reply to `EXEC` is then that error.

**Tests.** `crates/store/tests/read_memory.rs` compares the heap with the charge and with random budgets, for every kind of read at 4, 48 and 256 shards.
The last three tests of `tests/server/test_read_memory.py`, and `keep_the_latest_buffers_within_the_bound_of_the_list`.
