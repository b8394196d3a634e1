# Finding every stored vector: an audit, pinned links and long vectors

## Problem

The ring makes every node reachable, but a search follows near links and never walks the ring. Two
inputs showed the difference while `measured_recall` stayed at 0.98:

- Small documents written before a large corpus had recall 0.60. A corpus node never chooses a link to
  a distant cluster, and the few early nodes that had one are no longer where a search ends.
- Under `IP`, 100 vectors of three times the norm had recall 0.47, until calibration gave up and scanned.

Unless stated, figures are from one run of the graph crate alone: 100,000 vectors, batches of 1,024, a fixed
beam of 32, which is the narrowest. *Missed* is the share of vectors that a search for them does not return.

## The audit

| Option | Verdict |
|---|---|
| Never prune a node's last incoming link, or the one from its nearest neighbor | Not built. Members of a lost cluster have many incoming links, from each other. |
| Check during the insert's own search | Not built. The early documents are found when they are inserted; later writes hide them. |
| More entry points | Not built. 300 small groups or 2,000 outliers exceed any number that a search can measure. |
| **Search for stored vectors, and link a missed one from where the search ended** | Chosen. It tests the promise itself, so it needs no theory of the cause. |

Pruning would remove such a link again, because it is long and occluded. So the last word of a row is
*pinned*: only the audit writes it. That needs no new format; a link that an older version left there
counts as pinned until the audit displaces it. Ordinary links drop from 31 to 30.

| Data | Missed before | Right after the load | Once idle | Recall of the minority's queries |
|---|---|---|---|---|
| 20 groups of 100, then the corpus | 1.10% | 0.25% | 0 | 0.42 to 0.91 |
| 300 groups of 12, then the corpus | 2.94% | 0.99% | 0.008% | 0.13 to 0.66 |
| 2,000 outliers before and after | 0.32% | 0.15% | 0 | 0.77 to 0.83 |
| 400,000 of rank 48, without clusters | 8.27% | 6.11% | 0.045% | |
| 150,000 real, 384 dimensions | 0.043% | 0.037% | 0 | |
| 150,000 real, 768 dimensions | 0.007% | 0.003% | 0 | |

The row of rank 48 has the final beam, the others a beam of 16. A link made for a stored vector serves
a similar query only if that search ends at the same node. A narrower audit misses more and so adds more
links. Recall for the groups of 12:

| Audit beam | Beam 32 | Beam 32, slack 0.15 | Beam 64, slack 0.26 (the default) |
|---|---|---|---|
| None | 0.13 | 0.48 | |
| 16 | 0.66 | 0.972 | 0.991 |
| **8** | 0.69 | 0.979 | 0.997 |
| 4 | 0.75 | 0.989 | 0.999 |

I took 8 and not 4, because on hard data a narrow beam fills the pinned words with links that no real
search needs. For the same reason a link displaces another only if a beam of 32 misses its target too.

With the final code and the default effort, 30,000 sampled vectors of each whole real set (250,000 × 768 and
500,000 × 384) were all found once idle, and again after 70% were deleted. Right after the load, 2 of them were
missed at 384 dimensions.

The queue is local to the node that plans. A cursor in the header would survive a failover, but then
every audit step would be a record, and one write on an idle primary would cost three commits. Instead
a new primary audits up to 2^20 slots. In a larger graph the rest follows with later writes.
The first version counted an audit as finished once its queue was empty, while its last links were still
being committed. A test that compares link digests after `background_work` has become 0 caught that.

## Long vectors

A long vector is a result for queries far from its direction, and the inversion links long vectors
mostly to each other. The audit cannot help, since a search for the long vector itself does find it.

| Added to unit vectors | Before | 256 longest as entry points | Own beam | **Own beam of long nodes only** |
|---|---|---|---|---|
| 100 of norm 3, beam 32 | 0.495 | 0.993 | | |
| 3,000 of norm 2, beam 32 | 0.956 | 0.997 | | |
| 1,000 of norm 1.8, default | | 0.984 | 0.986 | 0.997 |
| 1,000 of norm 3 in random directions, default | | 0.875 | 0.938 | 0.975 |
| 500 of norm 3, and 500 of norm 10 in one topic, default | | 0.957 | 0.973 | 0.965 |

The long points join after the ordinary traversal has ended, so that they cannot displace its seeds.
Wrong guess: I blamed the codes when a second beam stopped at 0.94 however wide it was, but a scan of the
same codes found 619 of the 620 missed vectors. That beam had followed links back to the unit vectors near
the query and filled with them. The last row remains the weakest, because the shorter of two populations
does not count as long. Normalized vectors have no long points and pay nothing.

## Cost

CPU time and distance counts, on a machine too busy for wall times. The effect on the latency of writes
was not measurable there. Audits run beside the commit, like prepared repairs.

| | Before | After |
|---|---|---|
| CPU for an insert, 400,000 × 128, side by side | 199 µs | 210 µs |
| The same on real data of 384 dimensions, audit beam 4, two runs | 285 and 296 µs | 296 and 310 µs |
| Idle pass after a load, for each vector | | 9 to 14 µs at 128 dimensions, 21 to 30 µs at 384 and 768 |
| Recall and distances at beam 64, real, 768 dimensions | 0.953, 1,553 | 0.952, 1,515 |
| The same at 384 dimensions | 0.936, 1,488 | 0.937, 1,477 |
| The same for rank 48 | 0.750, 2,570 | 0.750, 2,571 |

An `IP` field with uneven norms measures 512 more codes for each search, and runs a second beam of half
the width, estimated at 1,000 distances by default. Its plans read up to four more vectors. Through the
socket, 100 long vectors among 200,000 raise a replica's CPU for a search from 37 to 88 µs.

## What is not the graph's fault

After half of the topics are deleted, queries for all topics have recall 0.79 before the sweep and 0.76
after it. A fresh graph of the remaining vectors has 0.79. Such queries are far from all data, and only
effort helps them; see `calibration.md`.

Links for sampled queries were not built. Each would serve one missed result, and a few thousand samples
are unlikely to matter among millions of nodes.

## After a rebuild

We suspected that continuous writes starve the audit of a rebuilt graph. They do not: a rebuild finishes one audit before the node serves, and
each later insert pays for its own. A replica rebuilt 50,000 Gaussian vectors of 48 dimensions under inserts. While inserts or other writes went on,
all of 26,000 searches for stored vectors found them, also those written during the rebuild.
