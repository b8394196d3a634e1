# Calibration overrated filtered searches

On 100,000 uniform vectors of 128 dimensions with a filter that matches all, filtered recall fell from 0.97 to 0.94 once about 100 queries had been measured, while
`measured_recall` said 0.976. An independent check found it, and no release had it.

**Cause.** A probe raises all three limits until a search finds the true neighbors, and then lowers one at a time. That is exact without a filter, where every limit ends the same sequence
of expansions. With a filter the limits also select the method: a wide beam makes a scan the cheaper one, and a large budget lets the traversal run until it is abandoned for a scan.
Each limit alone therefore missed nothing, and the three together were never counted, although the probe had run them on its way up.

**Fix.** The misses of each level on the way up are kept. Where no single limit accounts for them they are charged to the beam, which raises both budgets too. It costs no further search.
Measuring every combination would have taken up to 512 searches for each query.

In one run of the same case the lowest recall was 0.967. A rebuilt replica beside zero vectors, which had 0.92 for the same reason, had 0.967.
