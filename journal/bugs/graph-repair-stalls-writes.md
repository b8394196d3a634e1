# The repair of many graphs blocked all writes for minutes

**Found by** the long form of `tests/storage/test_random_limits.py` in disk mode, with seed 31, on an overloaded machine, and by an
independent check of recorded histories.

**How it showed.** Batches took 33 to 51 s, and one write had no reply for 120 s. One node on two cores shows it too: after a `DEL` of an
eighth of 24 indexes with 900 vectors each, the next write waited 51 s. Samples showed the workers reading vectors from the file, and no wait
for a lock or for a thread of low priority. The check saw 18 s in memory mode with 150 indexes, and a failover that took 22 s.

**Cause.** A graph's background work was bounded by counts: 2,048 rows for *each* graph without a write in the batch, or 50 rows for each
delete, and likewise for audits. A sparse row is linked again like an insert. In disk mode a graph without codes, which is small or whose
training does not fit the memory, reads a full vector for each distance, so one row took milliseconds. The earlier fix of
[the backfill](disk-mode-backfill-stalls-writes.md) had covered only that one kind of step.

**Fix.** The counts remain as upper bounds, and all graphs together get 500 ms in a plan and 500 ms for the prepared repairs. A repair step ends
at the row that it has reached, the audit's pass keeps the rest in its backlog, and graphs without writes take turns. A graph with inserts
may always repair for four times as long as their links took, so that a stream of updates cannot pile up dead slots without bound. The first
record of a leadership takes only the least step.

**Result.** In the same case the slowest write took 1.06 s.

**Cost.** Where a step used to take over 500 ms, slots are freed later, and more of them are dead meanwhile. A replica that plans its own
links still takes unbounded steps, which adds to its lag.

**Tests.** `crates/store/src/tests/graph_timeout.rs`.
