# Expiry: a watermark hides keys, small steps delete them

## Problem

A key was visible until its delete was applied, and a batch deleted 2,048 keys. With one deadline for
495,000 indexed keys, the last stayed readable for 39 s. Other writes took 114 to 296 ms meanwhile,
because each delete also pays for 50 rows of graph repair. Larger steps would shorten the first time
and lengthen the second, so no step size fixes both.

## Options

| Question | Options | Choice |
|---|---|---|
| Whose clock? | Each node's own: answers at one position would differ. The primary's, replicated. | Replicated |
| Where is the watermark? | In each record's header: the manifest, the redo and a pinned read each need a copy. In the catalog, which they all have. | The catalog. It is shipped whole, so a batch uses the watermark only if more keys are due than its step can delete. |
| How do searches skip expired documents? | Drop them from the hits: too few are left. A bitmap of expired rows: moving the watermark reads every document under the publish lock. A NUMERIC column of expiry times, and one more filter term. | The column, about 12 bytes for each document with an expiry. The term is added only while that index holds expired documents. |
| How are they counted? | From the filter columns: wrong for keys outside any index and beside a `DD` drop. From each document when the watermark moves: a cache miss for each. From the expiry queue, whose entries name their group of indexes. | The queue. Moving the watermark walks its B-tree once. |

Only the chosen options were built.

A watermark that followed the clock would outlast a clock that ran ahead: after a jump of one year and
back, every new TTL would last a year. So it is set to the last deadline that is due, and returns to 0
when the hidden keys are deleted. Until then a deadline at or below it is raised to just above it, so
that key expires late, never early.

## Step size

150,000 documents of 64 dimensions, 90% with one deadline, one client that writes every 2 ms. One run
each, on a machine at twice its load capacity.

| Vectors deleted in a batch without writes | Mean write before, during | Unfiltered KNN before, during | Hidden after | Deleted after |
|---|---|---|---|---|
| 63 | 2.4, 12.7 ms | 0.08, 0.48 ms | 14 ms | 23 s |
| 22 | 2.2, 7.7 ms | 0.08, 0.54 ms | 16 ms | 34 s |

A write waits for the running step and for the repair that this step prepared, so it sees about two steps.
The step is 32 vectors or 2,048 plain keys, a quarter of that beside writes, plus two keys for each `EXPIRE`
in the batch so that it keeps up with any load. That frees memory at under half of the former rate, so at the
memory limit the step is 16 times longer.
