# Backfill and drops: logical at one position, physical in the background

**Problem.** `FT.CREATE`, `FT.DROPINDEX … DD` and `FLUSHALL` touch every document. A record must stay
small and `apply` must not pause, yet a read must be right at every position, a new primary must be
able to finish the job, and the redo of a torn snapshot must give the same result.

## Options for `DD`

| Option | Why not |
|---|---|
| One record with every delete | 250 MB and seconds under the publish lock at 20M documents |
| Reply at once, delete over many positions | A client that drops, recreates and reloads sees old keys, or loses new ones |
| Reply when the deletes end | Exceeds client timeouts at scale, and a failover leaves the outcome unknown |
| **A deletion entry in the catalog hides the documents; a sweep removes them** | Chosen |

Each document carries the catalog version of its last write, and an index's id is the version that
created it. Membership, deletion and "needs a rewrite" are then pure functions of document and
catalog. One sweep serves backfill, deletion and the emptying of dropped tables. Its cursor is not
replicated: a new primary starts again and skips finished documents at 0.03 µs each.

## What the simple rule missed

- **A version alone cannot leave a document out.** One that is invalid for index A and valid for a
  later index B needs B's version, which also covers A. Documents therefore list exclusions, and
  `hash_indexing_failures` is derived from them.
- **A count per index gives a wrong `DBSIZE`** while two overlapping deletions are pending. Counts are
  kept per set of covering indexes instead; a store has a handful of such sets.
- **A torn copy can hold a document from a later catalog.** Removing it would decrement counts that
  it never incremented. The loader drops such documents, because the redo rewrites them anyway.
- **One leftover document would pin a dropped index's whole table.** Once under half of the slots are
  in use, the sweep moves the remaining vectors back into their documents.
- **A plan can be abandoned.** The sweep cursor is kept with the record hash at which it is valid, or
  a batch that failed to commit would skip documents.

An index that overlaps a pending deletion answers `LOADING` until the sweep ends. Filtering deleted
documents out of every search path was the alternative; the sweep takes 0.6 µs per deleted document,
so the refusal is short and rare. `FLUSHALL` needs no sweep: it swaps the keyspace, and the redo
repeats that.

## Checking a record before it is visible

The first `apply` compared digests after publishing. The record fuzzer then changed one released node
id, which no digest covers: a label dangled and the next search panicked. `apply` now looks up the
replaced documents first, and checks the document digest and that inserted and released nodes match
the documents. The vector digest is checked after the writes, still before publishing.

The property test runs random histories with failovers, rebuilds and abandoned plans against a plain
model, with step limits so small that every sweep spans many records. 600 seeds pass.

## A limit on vector tables

The limits of 1,024 indexes and 256 fields allowed more vector tables than a process can map. A table
with one vector takes 12 mappings, and the write to the 22nd index of 256 vector fields aborted the
server at the default `vm.max_map_count` of 65,530. The record is committed by then, so every node
would fail on it. Dropping the huge-page advice from first segments would let mappings merge, but it
would slow indexes of up to 65,536 vectors. `FT.CREATE` now refuses more than 2,048 tables.
