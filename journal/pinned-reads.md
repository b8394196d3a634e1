# Reads at a pinned position, with an undo log

## Problem

[The publish lock](publish-lock.md) let a search answer at the position where it *ended*: it examined the
documents that had changed meanwhile, until it caught up. Whatever could not catch up held the apply gate:
a `MULTI` of searches, `KEYS`, a page of over 8,192 hits, a search's fourth attempt, and any read of a
vector on disk. redis-py wraps a pipeline in `MULTI` by default, so four clients with 200 searches each gave
a replica 13 s of lag after 15 s, and made a follower too stale to count for durability.

A second fault had the same root. A search bound its index at the start and its position at the end, so
47 of 10,000 searches that overlapped `FT.ALIASUPDATE` paired the old index with a position after the swap.

## Options

| Option | Why not |
|---|---|
| Compare the catalog at the end, and restart | Fixes the alias only. The catalog changes with each calibration, so long searches would restart for nothing. |
| Let each search of a `MULTI` report its own position | The transaction would no longer be isolated. |
| Keep all N proposals and catch up with them together | Each changed document costs N distances. By arithmetic, at 15,000 writes/s and 50 ns a distance it stops converging at 1,300 searches, and the last hold of the lock still grows with N. |
| Versions on every document, label and posting | Memory on every document, and a check on every read. |
| **Answer at the start position, and keep what later records replace** | Chosen. |

None but the last was built. It is the old rule turned around: a proposal is right about every document that
did not change, and the others are decided anew, but now from their old bytes instead of their new ones. So
there is nothing to catch up with, and no state in which a read needs writes to stop. The catch-up loop, the five
attempts and the gate in the read path were deleted.

## Details that were not obvious

- **No registry of readers.** The log is a list of reference-counted versions, and a read holds the one at
  which it began. If the newest has no other reference, `apply` copies nothing. A version is freed by the last
  read that needs it.
- **The bound cannot be enforced by freeing**, because readers own the list. At the limit `apply` ends the list
  and starts another. Every running read then begins again, the young ones too, which costs them little.
- **Old vectors are saved when their slot is overwritten, not when it is released.** My first plan copied them
  at the release. That is 3 KB for each update whenever any search runs, and a disk read in disk mode. A graph
  reuses a slot only after a sweep, so the lazy copy almost never happens there; a `FLAT` field needs it all the time.
  A reader reads the slot first and looks for a copy afterwards, as with a sequence lock.
- **A long transaction is quadratic**, since each search examines all changes since the one position. In memory
  that is about 0.4 µs for each change and search (estimated). From disk it would grow without bound, so a read keeps
  the old vectors that it has fetched.
- **Counts and digests are not in the log.** A transaction that asks for them takes them when it pins.
- **Dropping an index does not end the list.** At first it did, and then a client that creates and drops
  indexes in a loop could starve searches of other indexes. Only a read that needs the dropped index begins again.

## Result

The replica's lag under the four clients is 0 ms in every sample of 15 s. `store/src/tests/pinned_reads.rs` pins
positions, applies up to 60 records, and compares 125 reads with the answers from before those records, in memory and
on disk. With the saving of vectors removed, both variants fail. That defect's counterpart had survived the
concurrent tests of the old design.
