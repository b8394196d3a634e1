# Applying in parallel, and outside the publish lock

## Problem

One thread applied each record under the publish lock, at 24 to 41 µs for each marketplace write, 70% of it in the filter
indexes. At 12M documents a replica caught up at 20,000 changes/s, and lost half of its searches/s to 9,000 writes/s. A
filtered search held that lock for each evaluation, so each commit also waited for the slowest step of any search.

## Options

Only the last was built; the others were compared by arithmetic.

| Option | Verdict |
|---|---|
| Keep one lock, and prepare the edits before it | A write has about 25 edits. At 100 ns each, 15,000 writes/s stop every core for 4% of the time, and a catch-up for most of it. |
| Index lazily, and let searches evaluate the recent documents | Every filtered search pays for every write, and the memory count lags |
| Lock-free postings and buckets | It replaces Roaring, and an exact count still needs a consistent state |
| One lock for each field | Every record waits for the longest scan of `price`, and blocks its other readers meanwhile |
| **One lock for each field of each segment** | A search and an update seldom meet, and the same unit is the parallel task |

A lock for each checked row would cost a coherence miss. So a column that covers its segment is never replaced, and is read
without the lock: ranges, and the rejections of a tag.

## Design

- **Every record is written like the former large ones.** Documents come first and become a step of the [undo log](pinned-reads.md).
  Filter rows follow, while reads pin the earlier position. That replaced the timed holds, the sleeps between them, the three
  modes of updating terms, and the redo's own code for documents. Writing the filter rows first would save one hold, but the
  row of a document without a vector is its slot, which the write assigns.
- **An estimate has one rule for any partial state.** Under the field's lock it subtracts what the changed rows contribute at that
  moment, and then it adds their old documents.
- **A backlog is one run.** Each key is written once, and the graph deltas are merged into one step of the history. A run ends before a
  catalog, a change of codes, or an insert into a slot that was not free at its start. Only its last digests are compared.
- **The applier has its own pool.** A thread that waits in rayon runs other jobs, so it must find none while it holds the publish lock.
  For the same reason vectors and links overlap with the filter rows, and not with the documents.
- **The term table uses linear probing**, so that 16 lookups prefetch together, and a rebuild reads no term. It costs 3 more bytes for each term.
- **A redo leaves an absent vector absent.** Reused slots are scattered, and the first write to a huge page zeroes it. That was over half of
  the applier's samples in a sync of 1.5M × 128 with 37,000 changes to redo. The second stage fetches the new vector instead. The gain was not measured.

## Measurements

`scripts/compare_binaries.py --sections replica --rows 3m --dimension 128 --seconds 6` at fe97e25, on an idle 32-core EPYC with 12 cores
for the replica. Two runs, the second under `perf`; no searches ran during the catch-up.

| Measure | Result | Goal, on 16 cores |
|---|---|---|
| Catch-up, churn | 144,000 and 133,000/s | 300,000/s |
| Catch-up, field updates on Zipf keys | 700,000 and 584,000/s | 200,000/s |
| Share of searches/s under 15,000 churn writes/s | 0.65 and 0.55 | 0.93 |

0.3.0 was not run on that machine. On four cores of an overloaded one, with 1.5M documents, it caught up at 46,000/s in one run. Builds
of this design without link-time optimization gave 35,000/s straight after that, and 74,000 to 107,000/s in three earlier runs. CPU time for each
change did not fall: 20 µs against 20 to 31 µs. The changes were not measured one at a time.

**Catch-up.** A change took 31 µs of CPU, so the roofline of 12 cores is 390,000/s, but they were a third busy. A run has about ten parallel
steps, each of which wakes the pool, and the log is read between runs. Links are now the largest cost, ahead of the terms.

**Searches.** I expected the lock and the applier to be the whole loss. Idle time is now equal with and without writes (8%), and the applier takes
5.5%. Much of the rest is in the searches. Each corrects for every change since its position, and those runs had 256 in flight at 3.5 ms of CPU each.

| Correction | Samples | Change |
|---|---|---|
| A mutex, and a binary search in each step, for each row of links | 1.3% at 3,500 writes/s, without the mutex | A `RefCell`, and a Bloom filter for each step. The table includes it. |
| A Roaring lookup for each match | Up to 3% there | A hash map for traversals, and copies between the changed rows for scans. The table includes it. |
| Parsing every changed document for its labels | 4.5% in the runs of the table | A binary search, only for the hits that have lost their label. Not measured. |

## Not tried

- A stamp for each slot, shared by all searches, with the last step that changed it. A long search would then look at the steps only for changed rows.
- Merging the deltas and reading the old links in one pass, beside the vectors, without the two serial concatenations.
- Reading the next entries during a run, as the redo does.
- Prefetching numeric buckets (4% of a replica's samples) and Roaring containers (6%).
