# Publishing a record in slices

## Problem

`apply` wrote a whole record in one hold of the [publish lock](publish-lock.md), and tokenized there.
A load of 300-word texts stalled a replica's `HGET` for 1.1 s. With two tags, two numbers and a title, the
applier took 20 to 22 µs of CPU for each mixed write, 80% of it in the filter indexes, all on one thread.
On the primary it also shared the rayon pool with delete repair: a batch of 3,000 writes took 88 ms to apply,
of which the applier ran for 60.

All figures are from a shared machine whose load average was 30 to 500 on 32 cores. CPU times repeat
within about 15%, and wall times only show large differences. The data are `text` at 768 dimensions with `--fields`.

## Options

| Option | Verdict |
|---|---|
| Smaller batches | Not built. One transaction or one document can be as large as any batch. |
| Tokenize first, and keep one hold | Not built. The posting lists cost five times as much as the tokenizer, so a hold would still take 100 ms. |
| Publish the documents, and let the filter indexes follow under a lock of their own | Not built. It would also take the edits out of a write's latency, but every reader of a filter index would need a second lock and the rows that still lag. |
| **Write in many holds, while reads pin the position before the record** | Chosen (6d06343). |

A [pinned read](pinned-reads.md) already decides from the undo log on every document that changes while it runs. So a
record in progress is only a record that arrived just after the read began, and no search code changed. The
graphs are now edited before the cursor moves, so with the shared graph no search measures unlinked documents any more.

- **A label is cleared with its document.** Clearing all released labels first, as before, would hide documents that
  the undo log does not have yet.
- **A lost pin waits.** A record that flushes, drops the index or overflows the undo log would end each retry too.
  Counts are not in the undo log, so `DBSIZE` and `FT.INFO` also wait for the record, on a pool thread.
- **Short holds matter more than their sum.** A search takes the lock about five times and waits for half a hold. With
  one long hold every thread ends up waiting, and with holds of 25 µs and prefetching between them few do. A hold grows to
  twice the wait for the lock, up to 0.6 ms, so that slow readers cannot reduce `apply` to waiting.
- **Readers do not queue**, so consecutive holds starved them. The writer now lets the waiting ones go first, for up to 50 µs.

## Filter edits

A row update becomes one list of edits for each segment and field, prepared under the shared lock. A list takes its field
index out of the segment while it runs, so lists need no lock of their own to run in parallel. The redo and the filters
of documents without a vector use the same lists, and three older update paths were deleted.

The applier and the pipeline each became the first thread of a pool of their own. They start a parallel step without a
handoff and never wait behind another stage's jobs, which also makes it safe to use helpers inside a hold.

| CPU of the applier's own thread for each write | Before | After |
|---|---|---|
| Mixed writes in a closed loop, 8 cores | 20, 21, 20 µs | 8.0, 9.5 µs |
| Bulk load | 10.7, 11.8, 10.4 µs | 7.9, 8.7 µs |
| Longest `HGET` on a replica during the text load | 1,100 ms | 34 to 52 ms, at a load average of 100 |

Wrong guess: I expected prefetching to make an edit cost 50 ns. In a record of 43 changes, which stays on one thread, a change
costs 0.5 µs to decode, 0.9 to check, 2.6 for its vector and code, 2.3 for its document, 2.9 to tokenize, 2.6 for its links,
and 13.6 for about 25 edits, up to half of that inside the lock. Small records thus cost about as much CPU as before, and only block readers less.

I then blamed the moves within Roaring's arrays, but they are 3% of the applier. A third of its samples fall on the prefetch instructions
themselves, which points to page walks: posting lists lie on the heap's small pages. Collecting the addresses of all edits and requesting each
level in a tight loop gained nothing (the edits took 4.9 times as long as tokenizing, against 4.2 and 4.4), and was dropped. Huge pages for
posting lists were not tried.

A backlog is merged into one record of up to 4 MiB with the last version of each key, which gives the parallel steps enough work.
A merge ends at a catalog change, and at a vector whose slot is not free yet.

## What can still exceed 1 ms

A term table is now partitioned, and expired keys are counted before the lock (5a3b286). What remains is the copy of one
document, about 0.1 ms for each MiB (estimated), and a catalog change on a node with very many indexes and shards.
