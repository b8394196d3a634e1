# Filter rows: the same answer on every node

## Problem

At `3d7dd7d` each stripe had a filter index for each search index, addressed by slot. Slots depend on
the shard count and on a node's history, and three faults followed.

- Unsorted pages came in slot order, so pages from two replicas repeated some keys and skipped others.
- A filtered search estimated its matches from four stripes, so nodes chose different plans.
- Columns were sized by all keys: 20,000 documents in 100 indexes took 1.1 GB beside 1M other keys.

## What names a row

| Option | For | Against |
|---|---|---|
| The primary stores a number in each document | A new vector keeps its row; one kind of row | 4 bytes in each document and 4 for each node; a second cache miss in each check; every old document must be rewritten before its index can answer |
| The row is the `NodeId`, and only documents without a vector store a number | Old vector indexes work at once | An old index without vectors still answers `LOADING` until a sweep has numbered it, and a sweep pauses at the memory limit. An allocator, and a format change. |
| The row is the `NodeId`, and documents without a vector keep their slot (chosen, `165fd49`) | No format change, allocator or migration. A bitmap of matches is a list of nodes. | Two kinds of rows, and slots must never show in an answer |

Only the last was built. It works because a KNN never considers a document without its vector, so
every estimate and scan that can change an answer runs on `NodeId`s. The other searches are exact, and
only their unsorted order could expose a slot. That order is the key hash: stripes are ranges of it,
so a page needs the match counts of all stripes and the hashes of one. The first page of `*` over 3M
such documents takes 0.45 ms, where it took 0.1 ms.

A second vector field gets its own filter index. That repeats the postings, but a map between the two
fields' nodes would put a second miss into each check and a second case into each scan.

A column is a hash map until one in eight of its offsets has a value. The 20,000 documents now take
7 MiB with or without the other keys. `DBSIZE` merged every stripe's groups of indexes in quadratic
time; it now adds one count for each stripe, and takes 0.1 ms with 1,024 indexes.

## What else depended on history

- The buckets of a numeric field differ between a bulk build and a series of updates. An estimate
  counted buckets; it now counts exactly, from an array of bucket lengths and the two outer buckets.
- A range listed its rows in bucket order, which decided ties between codes. Rows are now sorted.
- A stripe was a uniform sample, and a segment is not: `NodeId`s follow the time of the write. An
  estimate reads 16 evenly spaced segments. A filter on the last few percent of a timestamp can be
  misjudged, which costs time and is the same on every node.

One difference remains: a traversal reads the current links, so one that overlaps a write can take
another path than an idle node does at that position. In 3,000 default searches of 50,000 keys beside
a writer at full speed, no answer differed. Excluding it needs old versions of link rows.

## A torn copy

A slot is reused, so a torn copy can hold two documents with one `NodeId`, and removing the stale one
also removes the terms that they share. Building the indexes after the redo would be exact, but could
not overlap the transfer. An owner column would cost 8 bytes a row. Instead an insert into an occupied
row marks it as contested, and once the labels are verified, each such row is indexed again from its
label. A redo applies only the net effect of its records, removals first, so an exact store never
has a contested row.

A new vector moves a document to another row. A search therefore clears the row of every version since
its position, not only the first. Disabling either this or the repair fails `tests/identical_answers`.

## Larger segments held the lock longer

A segment used to hold a 64th of a small index, and now holds all of it. A phrase over 20 texts of
2.4 MB, or an OR of 3,000 ranges, stopped writes for 130 to 390 ms, against 14 to 30 ms before. Since
`0a8931f` an evaluation holds no reference between two terms, offers the lock to `apply` after each,
checks rows term by term in groups of 64, and splits copies of texts without the lock. The longest
gap between writes in those searches is 3 to 9 ms, with the commit.

## Costs

`measure_filter_indexes`, with two tags, two numbers and a 12-word title, in seconds of CPU. The machine
had 45 to 200 runnable threads on 32 cores, so differences below 30% mean little, and wall times nothing.

| | `3d7dd7d` | Rows alone (`165fd49`) | With batches (`0a8931f`) |
|---|---|---|---|
| Load of 6M | 24 to 34 | 29 to 34 | |
| Load of 20M | 103 to 128 | | 57 to 74 |
| Load of 3M; without vectors | 14 to 15; 10 to 13 | | 5.6 to 8.9; 6.2 to 9.8 |
| Load of 20M without fields | 4.3 to 5.5 | | 6.0 to 9.7 |
| Redo of 300,000 writes at 20M; without fields | 8.2; 0.36 | | 6.4; 0.78 |
| Apply of 100,000 writes at 20M; at 3M | 5.0; 4.3 | | 4.9; 2.5 |
| Bytes per document at 6M | 460 | 360 | |
| Bytes per document at 20M | 383 | | 311 |

The new builds at 6M and 20M lacked link-time optimization, and the old ones had it. I took a fourfold
slower exact scan for a regression until I found that. With equal settings at 3M, no search of an index
with vectors is slower, and a scan of a 10% range takes half the time.

Rows alone did not speed up the load. Each word cost up to four dependent misses on its way into a
Roaring bitmap. A load or a redo now numbers the terms of a batch, sorts the postings by counting, and
touches each list once; a term with up to 256 rows keeps a plain list. The two were not measured apart.

A load without fields pays for one more pass over the documents. New rows share a segment, so a redo
indexes its inserts on one thread; `TermBatch` can be filled in parallel or before the lock if that
becomes the limit.
