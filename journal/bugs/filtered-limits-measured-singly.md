# Calibration overrated filtered searches

On 100,000 uniform vectors of 128 dimensions with a filter that matches all, filtered recall fell from 0.97 to 0.94 once about 100 queries had been measured, while
`measured_recall` said 0.976. An independent check found it, and no release had it.

**Cause.** A probe raises all three limits until a search finds the true neighbors, and then lowers one at a time. That is exact without a filter, where every limit ends the same sequence
of expansions. With a filter the limits also select the method: a wide beam makes a scan the cheaper one, and a large budget lets the traversal run until it is abandoned for a scan.
Each limit alone therefore missed nothing, and the three together were never counted, although the probe had run them on its way up.

**Fix.** The misses of each level on the way up are kept. Where no single limit accounts for them they are charged to the beam, which raises both budgets too. It costs no further search.
Measuring every combination would have taken up to 512 searches for each query.

In one run of the same case the lowest recall was 0.967. A rebuilt replica beside zero vectors, which had 0.92 for the same reason, had 0.967.

## The first filtered queries

With 20 zero vectors that the filter rejects, the first 100 measured queries still had a recall of 0.93, and 0.72 with 150,000 vectors of 256 dimensions. They start at the
unfiltered effort, and there the zero vectors were the ten nearest neighbors of every probe, and made searches for 100 end in a scan. Nothing was ever missed, so nothing was raised.

| Start of filtered searches | 128 dimensions | 256 dimensions |
|---|---|---|
| The unfiltered effort for the same K | 0.93 | 0.72 |
| Three levels above the least, for every index | 0.98 | 0.87 |
| **Chosen:** the higher unfiltered effort of both K, and the widest one if most probes end in a scan | 1.0 | 1.0 |

The chosen rule costs only where unfiltered searches scan already. It is evidence from unfiltered searches all the same: a filter whose matches are much harder than the index as a
whole gets its effort only from its own first measurements.

## Open: a rebuilt graph

On the same data, a replica that had rebuilt its graph had a filtered recall of 0.963 to 0.967 after 8 s of traffic, and the primary 0.979 to 0.983, in three runs. In its next 1,000 searches the replica had
0.989 or more. Its calibration aims at the target, not at the primary's recall, so nothing enforces the promised gap of 0.01 while the primary exceeds the target.
Not tried: one level above the primary's until the replica's window is full.
