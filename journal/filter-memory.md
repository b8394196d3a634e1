# Filter indexes that grow with their content

**Problem.** Four inputs got every voter killed at every start, or a node with another shard count. All had one kind of cause: a filter index took memory that did not follow its content.

| Structure | Before | Now |
|---|---|---|
| A column's array | Jumped from 0.5 to 2 MB at 65,536 values, and from sparse to 64 bytes a value at a density of 1/8, in all columns at one write | Covers at most 4 more offsets for each new value. Its spare eighth is counted in advance. |
| A column's sparse values | A hash table: 10 to 20 bytes for a `u16`, 20 to 39 for a `u64` | Buckets that store only the high bits of an offset: 5 and 11 |
| Word hashes | 8 bytes for up to 8 words | None for one word, 2 for two, 4 for up to four |
| Lengths | 2 bytes | 1, and a second column from 255 words on |
| Sort bounds | 64 bytes for each block of 64 rows that has a value | Blocks with few values share a bound |
| A field that no row of a segment has | About 1 KB | 128 bytes |
| Indexes of documents without a vector | One for each stripe: 64 to 1,024 | One for each of at most 16 groups of adjacent stripes |
| Lists of changed rows, in `apply` and in a redo | Documents × indexes, for a whole redo batch | 262,144 rows at a time |

**Options for the stripes.**
- One filter for each index, with rows `slot × stripes + stripe`, needs least. But an unsorted page and the ties of a keyword search are ordered by key hash, and would read all matches instead of one range of hashes. And one text field would be updated by one thread.
- Capping the stripes at 64 would leave the shards nominal, and tenants at their old size.
- Groups keep the ranges of hashes and 16 parallel updates. A page counts the matches of its group by stripe, and still reads the hashes of one stripe. Ties of a keyword search are kept for a group, so four times as many at 64 stripes.

**Options for columns.** Random growth steps would spread the jumps, but bound no single write. Counting the full array from the start would refuse writes to data that fit.
Readers share a full array without a lock, which an index of 65,000 to 233,000 documents would lose. So arrays are still extended early, within 16 MiB for the process.

**Rejected.** Leaving out word hashes and bounds when memory is short would make any data of 0.3.0 fit, but speed would depend on the order of a load.

**The charge.** One function (`state/src/row_growth.rs`) now serves the primary and the nodes that check records. It also charges a field's first value in a segment, the next segment from 16,384 rows
before it, and the empty fields of `FT.ALTER`. `crates/store/tests/memory_charges.rs` compares it with a counting allocator for random schemas, in `apply` and in a restart at 4, 48 and 256 shards.
Its first run found a list of update tasks that took three times the growth itself.

| `used_memory` | 0.3.0 | 0.4.0 | Now |
|---|---|---|---|
| 300,000 documents with 20 one-word `TEXT` fields | 128 MiB | 1.65 times that | 137 MiB |

**What remains.** Short texts still take more than in 0.3.0, which had no scores, phrase hashes or sort bounds: by the layout, up to about 1.3 times for values of two or three words.
