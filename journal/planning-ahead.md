# Planning batches while earlier ones commit

## Problem

One batch was planned, committed and applied at a time. A write waited for the rest of one such cycle and then for its own, so two
round trips, and the three stages' serial times added up. At 768 dimensions, 15,000 churn writes/s had a p50 of 130 ms, with 9 of 16 cores busy.

## Options

| Option | Verdict |
|---|---|
| Apply a record on the primary before it commits, and undo it after a lost election | Not built. Every read would have to hide uncommitted state, and a snapshot could copy it. |
| Overlap a plan only with the commit, and let it exclude `apply` | Not built. Plan and apply would still add up: about 3 µs each for a field update, against 5 µs for both at the target rate. |
| Copy the documents that a batch names out of the store, and plan without a lock | Not built. Expiry, backfills and the charges read the store too, so the planner would exist twice. |
| **Look up keys in the pending records first, and hold the publish lock only for the commands** | Chosen. |

## Design

- **The pending records are decoded from the proposed bytes,** by the check that precedes every proposal. A record stays pending until
  the cursor has passed it, so whatever `apply` is writing is shadowed, and the planner needs no view of a half-applied record.
- **The planner takes the publish lock as an upgradable reader.** In `parking_lot` a writer that waits behind one does not yet block
  readers, so no search waits for a plan. The graphs are planned without the lock, on their own pending deltas.
- **Only lookups by key are speculative.** Counts, scans, catalog commands, maintenance, clearing slots and emptying a dropped table
  wait until nothing is pending, as does a key that falls due before its record is applied. Expiry and backfills go on otherwise.
- **A speculative plan refuses nothing.** Pending records count against memory and disk with their high estimates. At any limit the batch
  waits and is planned again on the applied state, so a refusal rests on a measurement as before.
- **One thread answers in the order of the plans.** A batch without a record takes its turn too, because a nil or an error can depend on
  a pending record. After a failure, later batches get an error, every node skips their records by the parent hash, and the leadership begins again.
  Nothing is planned ahead of a batch without a record, [which is no parent](bugs/refusal-behind-unchanged-batch.md).
- **At most eight batches are in flight, at least 1 ms apart,** because each record has a fixed cost on every replica. Over a long round
  trip the interval grows to an eighth of the commit, up to 10 ms. With nothing in flight a write is planned at once.

## What followed from it

- **The lookahead's pause became harmful.** It searched only during a full batch's commit, and that gap was gone: a bulk load then did
  most searches inside the plan. The pause was removed, and a batch now has at most 1,024 writes instead of 4,096. A write without a value of
  a vector's size skips the lookahead, which cost 1.9 µs of CPU for each field update.
- **The planning thread is a member of its pool.** From outside, each parallel step put it to sleep until a worker had woken. Encoding,
  patches, checks and the copy into the record now run in that pool from 256 changes on.

These were measured only together, because no idle machine was available for each.

## Round trips

`HINCRBY` every millisecond on three voters behind a delaying proxy, on a busy machine, one run:

| Round trip | p50 before | After |
|---|---|---|
| 3 ms | 13.2 ms | 6.6 ms |
| 50 ms | 86.9 ms | 59.0 ms |

## Result

`scripts/compare_binaries.py --rows 400k --sections write voters --seconds 3` at 768 dimensions, on an idle machine with 32 EPYC cores
without AVX-512, of which the primary had 16. Ranges of three alternating runs; the bulk load ran once. Commit fcf37e7 precedes the
cheaper pruning and the smaller parallel tasks of 629b2de.

| Measure | 0.3.0 | fcf37e7 | fcf37e7 at 1.5M × 128, one run |
|---|---|---|---|
| Field-only writes/s | 91,000 to 109,000 | 194,000 to 215,000 | 230,000 |
| Churn writes/s | 19,700 to 21,300 | 25,600 to 26,600 | 43,100 |
| Bulk load, documents/s | 17,800 | 20,200 | 36,600 |
| p99 at 15,000 churn writes/s, ms | 239 to 267 | 20 to 27 | 14 |
| The same during a checkpoint; its slowest write | 165 to 248; 278 | 18 to 23; 33 | 8.9; 14 |
| p99 at 50,000 price writes/s, ms | 76 to 140 | 12 to 15 | 6.5 |
| Three voters: p99 of that churn; of those price writes | 338 to 463; 110 to 167 | 51 to 74; 12 to 17 | |

| Limit | Measured | Distance |
|---|---|---|
| Serial time of a field update | About 3.6 µs on the planning thread, mostly the commands | The thread is 73% busy at the highest rate, and otherwise waits for the publish lock and its helpers. Only commands in parallel would go much further. |
| Total CPU of an insert | About 610 µs at 768 dimensions and 350 µs at 128, over half of it the neighbor search | 16 cores allow 26,000 and 46,000/s, of which the load reaches four fifths. The pipeline cannot close the gap to 80,000 and 150,000 on 32 cores. |
| Serial time of a churn write in a small batch | 45 µs or more, of which the graph takes about two thirds | The thread is at least 68% busy at 15,000/s, which probably sets that p99. |
| Round trip of 3 ms, at 2,000 churn writes/s and 128 dimensions | p50 of 10.6 ms through a Python proxy; 3.2 ms without it at 768 dimensions | A write takes one round trip, as the 50 ms above show. The proxy's share of the other 4 ms was not separated. |

The p99 of three voters under churn is unexplained. Not tried: giving the lookahead threads a short time slice, so that a burst of
repair jobs cannot delay them, and checking a record on another thread while the next is planned.
