# A rollback to 0.4.0 exceeded the memory

Found by an independent tester (a model) of memory.

**How it showed.** Before `UPGRADE FINALIZE`, a node in 1 GiB admitted 3.4 times as many short `TEXT` values as 0.4.0 does. After a rollback, 0.4.0 was killed at every start.

**Cause.** [Filter indexes](../filter-memory.md) now take less memory, and the limit counted only that.

**Fix.** While the cluster version is 4, the primary estimates what its filter indexes would take in 0.4.0 (`filter/src/version_4_size.rs`), and counts the difference toward `--max-memory`, less 1/16 of that.
The `OOM` reply names those bytes and `UPGRADE FINALIZE`. The estimate uses the counts that each field has anyway, and 32 terms of each table. It is renewed when the records since the last one could have taken 1/16 of the free memory.

| Data, at 4 shards | `used_memory` now, MiB | Estimate | 0.4.0 |
|---|---|---|---|
| 100,000 with 10 of 200 one-word fields | 77 | 170 | 169 |
| The same at 48 shards; with a vector | 77; 42 | 168; 106 | 174; 107 |
| 200,000 with 2 of 200 tags | 44 | 79 | 77 |
| 100,000 with 5 of 200 numbers | 20 | 29 | 31 |
| 10,000 texts of 200 words | 95 | 135 | 129 |
| 50 indexes of 100 mostly empty fields | 44 | 301 | 288 |
| 10 indexes at 256 shards | 89 | 178 | 176 |

The first version charged writes only in this release's sizes. An independent tester (a model) passed the limit threefold between two estimates, with 1,000 indexes: in 0.4.0 an index's first document in a stripe
takes 930 bytes for each field. New rows and `FT.ALTER` are now charged that too.

The same tester then had 0.4.0 killed in 2.5 GiB with 260 indexes of sparse numbers, where it leaves much of its memory uncounted. So the estimate now adds the bitmap of each field of a stripe, and a quarter of each
numeric column, to the figures above. It admits 8% fewer of those documents than 0.4.0 does, and remains a model: other data may need more.

That [refused data that 0.4.0 had admitted](rollback-estimate-too-high.md), so the uncounted part is now compared with the memory of the process.

Data of 0.3.0 can be beyond that limit from the start, and no rollback to 0.4.0 is possible for them. So a primary that begins with an estimate above 5/4 of the limit logs that, and counts only its own sizes.

**Rejected.** One factor for all filter indexes: the true ratio is between 1 and 6.5. Counting the old sizes in each update would slow every write of every cluster.
Finalizing an upgrade from 0.3.0 by itself would break the rule that only `UPGRADE FINALIZE` raises the version.

**Cost.** Until it is finalized, a cluster holds only what 0.4.0 would, also if it comes from 0.3.0 and is below that exemption.

**Test.** `crates/store/src/tests/rollback_limit.rs`, with sizes that 0.4.0 reported, which the estimate must meet within 5%.
