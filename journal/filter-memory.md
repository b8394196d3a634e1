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

**Memory.** `used_memory` of a checkpoint of 0.3.0, in MiB. Words come from a vocabulary of 300 unless a row says otherwise.

| Documents | 0.3.0 | Now |
|---|---|---|
| 300,000 with 20 `TEXT` fields of "yes" or "no" (0.4.0: 1.65 times) | 128 | 137 |
| 60,000 with 20 fields of two words; of three | 65; 76 | 54; 66 |
| 100,000 with 10 of 40 fields of three words | 95 | 81 |
| 200,000 with 2 of 200 fields of three words; of one tag | 91; 46 | 85; 46 |
| 10,000 with 400 words of a Zipf distribution | 79 | 62 |
| 20,000 with 10 rare words, each eight times | 28 | 30, at first 115 |
| 500 indexes of 20 fields, each with 10 documents | 50 | **121**, at first 146 |

**What remains.** The last row, and [frequent words that are repeated](repeat-counts.md). The first value of a field in a segment takes 1.6 KB, where 0.3.0 took 0.5. It was 1.9 before sparse columns began with one bucket and
the repetitions with no allocation. The rest is the fixed size of five columns and two sets of sort bounds, in each of 16 groups; only another representation of small indexes would remove it. A full node of 0.3.0 with
1,000 indexes of 100 fields does not start in its 1 GiB. `memory_charges.rs` has both as expected failures.
Such data can exceed the limit after an upgrade. By the layout, short texts in a large store take up to about 1.3 times their old size, because the shared terms then no longer offset the scores, hashes and bounds.
A third expected failure has 100,000 documents of 20 one-word texts, which take about 420 bytes each, and 344 in 0.3.0.

**Speed.** Two servers got the same requests in turn on a saturated machine, and only the old build had link-time optimization. So these user CPU seconds, from one run, bound the cost from above.

| Work | 0.4.0 | Now |
|---|---|---|
| 300,000 writes to one keyword index; 100,000 to 100 indexes | 7.4; 5.1 | 8.1; 6.5 |
| 150 unsorted pages of all 300,000 documents | 0.04 | 0.10 |
| 150 ranked searches with all tied; phrase searches; sorts by a text | 2.14; 0.94; 0.13 | 1.94; 0.56; 0.12 |

In a profile of the 100 indexes, the largest differences were functions that the old build inlines. No new function took over 2.5%.

**Full nodes of earlier releases.** Each was filled in 1 GiB until `OOM` at 544 MiB, killed, and started with this release. `used_memory` and the peak of the start, in MiB:

| Written by | Documents | At 4, 48 and 256 shards | Peak |
|---|---|---|---|
| 0.4.0 | Graphs of 16 and of 32 dimensions | 539 to 543 | 800 |
| 0.4.0 | A graph of 128 dimensions, which gains short codes (4 and 256 shards) | 586 | 742 |
| 0.4.0 | 5.2M `FLAT` vectors of 4 dimensions | 533 to 549 | 881 |
| 0.4.0 | 20 numbers | 546 to 553 | 672 |
| 0.3.0 | 20 numbers (4 shards) | 600 | 716 |
| 0.3.0 | 20 one-word texts (4 shards) | 740 | 919 |
| 0.3.0 | 10 rare words, each eight times | 594; at first it [did not start](bugs/load-killed-inside-a-segment.md) | 710 |
