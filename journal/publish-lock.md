# Answering at one position: a publish lock and a ring of changes

The ring has since been replaced by [an undo log](pinned-reads.md). The lock remains.

## Problem

A search takes 100 µs to seconds, and 15,000 writes arrive per second. Its answer must be right at
the one position that it reports: no deleted key, no reused slot with the old distance, and no
missing document that was written before that position.

## Options

| Option | Cost |
|---|---|
| Hold a read lock for the whole search | A waiting writer blocks new readers, so every record stalls all cores until the slowest search ends: milliseconds for a filtered scan or a disk read. Not built as the normal path; it remains as the fourth attempt, on a second lock that blocks only writes. |
| Versions: answer at the position where the search began | Labels, documents, filter postings and slots all need old versions, and reclamation must wait for the slowest reader. That costs memory on every document and a check on every read. Not built. |
| A short lock at the end, plus a ring of changed document ids | Each search examines the documents written while it ran. Chosen. |

Versions can gain at most what the chosen design spends on locks and changed documents, so that
share was measured instead of building them.

On a saturated 4-core replica with 1M × 64 (`perf`, one 1.2-second sample each), the functions of
`store::search` and of the locks took 3.1% of the CPU time without writes, and 3.1% under 10,000
writes/s. That includes fetching keys and writing the reply, which versions would need too. Time
spent asleep on the lock is not in a CPU profile; it is bounded by the drop in searches/s from
44,200 to 39,200, which also pays for applying the writes on those 4 cores.

On the primary, at 2,000 searches/s, the p99 of three alternating runs was 0.63 to 1.38 ms without
writes, 0.66 to 0.73 ms at 5 writes/s, and 0.64 to 1.24 ms at 1,000.

## Why it is right

A document that is not in the ring had the same fields and the same slot throughout the search, and
a slot is overwritten only after its document has changed. So whatever the search learned about
such a document, at any moment and without a lock, is still true. Everything that it learned about
the others is discarded and computed again under the lock.

One rule covers KNN, ranges, counts and `SORTBY`, and it lets a long scan release the lock between
filter segments. Three details were not obvious:

- **K hits are not enough.** If a proposed hit is deleted, a distant new document could fill its
  place while nearer old ones were never proposed. Only documents within the proposal's last
  distance are admitted; if fewer than K remain, the search starts again with spare hits.
- **Documents are published before the graph has them.** A search starts from the last change that
  the graph contains, not from the last one published.
- **Vectors on disk cannot be read under the lock.** The reply gets blanks, which are filled after
  the lock is released. If a hit has changed by then, the resolve step is repeated.

`crates/store/tests/search/concurrency.rs` compares 13,400 answers of random queries with a direct
evaluation at their positions, while another thread rewrites the documents.

Five defects were planted to test those tests. Three were caught at once. Starting from the last
published change survived, and got a test of its own. Skipping the check after a disk read still
survives: it needs a slot to be freed and reused during that one read.

## What following costs a replica

A replica kept only 81% of its searches/s under 15,000 writes/s, with the primary on the same machine.
Searches/s cannot separate the causes on shared virtual cores, where identical runs differ by 20%, so
core time was counted instead.

| Cause | Measurement |
|---|---|
| Memory bandwidth of a primary nearby | The same load on an unrelated primary: 56,100 searches/s against 56,200, at 500,000 × 128. It may matter at 20M. |
| Applying and receiving | 0.07 to 0.12 core; 0.12 to 0.18 more while a checkpoint is written |
| Sleeping on the publish lock | The replica's cores are idle 1.3 to 1.5% of the time at 3,000 writes/s |
| The load generator | 8 to 9% idle when it shared the primary's cores, which delayed its requests |

Wrong guess: I took that 8% for threads that slept on the lock and woke late, and built a lock whose
readers yield for up to 500 µs before they sleep. With the load generator on cores of its own it left
1.4 to 1.6% idle, no less than the plain lock, and was dropped.

At 20M vectors the answer is different. Six alternating pairs on 16 quiet cores kept 0.78 to 0.84 of the
searches/s. On another machine, with the load generator on its own cores, a 12-core replica was idle 7.2,
7.3 and 7.7% of the time while it followed 15,000 writes/s, and never without writes or while an
unrelated primary took them. Publishing takes about 5 µs for each write, which is 7.5% of a second, so
the lock explains the sleep. Applying and receiving took 2.1% of the samples, and the resolve step 0.6%
more than without writes. So about half of the loss is ours, and versions could win 7% after all.
The earlier 1.3% was at a fifth of the write rate, and I had not scaled it.

That explanation was wrong too. The 5 µs came from a primary with filter fields. Timers around the lock on
the 20M replica (5 to 11 cores, 100 to 390 records/s) gave, in milliseconds for each second:

| Design | Acquire | Hold | Release | Idle cores |
|---|---|---|---|---|
| Readers sleep | 2 to 7 | 22 to 47 | 47 to 91 | 5.5 to 7% |
| Readers yield for up to 1 ms first | 3 to 5 | 31 to 48 | 0.1 to 0.7 | 1.7% |
| And the writes are prefetched; one sample | 0.6 | 12, against 30 on a second replica at the same time | 0.04 | |

Most of the sleep was the release: the applier woke the readers one after another, at about 35 µs for
each halted virtual core. So the lock that had been dropped at 3,000 writes/s was the right one.

The hold was cache misses, because searches flush the applier's caches between records. The check of a
record already looked up its documents; it now also touches the membership bitmaps, the slots that a write
takes or moves, and the released labels. That gained nothing on records of 1,000 writes, probably because
they do not fit the cache. The posting lists of filter fields are not prefetched.

Together they raised the share of searches/s that a following replica keeps at 20M to 0.93 to 0.95. Three pairs of whole
runs gave 0.70, 1.22 and 0.98, so the writes are now switched every half second instead (`experiments/toggle_writes.py`).
The earlier 0.78 to 0.84 came from whole runs on another machine.

Not built: a lock for each stripe, since an answer must see one position; a resumable search, which would
let an event loop start its next traversal while the lock is held, and can now gain about 1%; and applying
links before the publication, which would spare searches the examination of unlinked documents, estimated at 2%.

## Filter fields

All figures above are for documents with only a vector. With one TAG and two NUMERIC fields, a follower's applier took 0.22 core at
1M documents and 15,000 writes/s, or 14 µs a write, in a 5 s profile during a soak. Over half of its samples were in the numeric buckets and the posting
lists, which are updated one document at a time under the lock. That puts the hold near 15% of each second (estimated from the samples; not timed).
At 20M, on an overloaded machine, a full batch took 33 to 80 µs a write to commit and apply. That run was not profiled, so the filter indexes are only the likely cause.

Two designs to try: updating the stripes of a large record in parallel, since they share nothing; and touching the buckets and
posting lists during the record's check, as is done for its documents.
