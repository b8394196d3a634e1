# Ground truth without a scan for each probe

## Problem

Each probe of the calibration scanned all codes, at about 40 ns for each node. At 15M × 128 the first effort that reflected the queries came
150 s after they began. At 300M a probe would take over 10 s, and a window of 1,024 would take days.

## Options

| Option | Verdict |
|---|---|
| Many probes in one pass over the codes | Not built. It gains a constant factor, and the cost stays linear. |
| Keep each query's ground truth and follow the inserts | Not built. Most probes are new queries, and 15,000 inserts/s against 4,096 queries cost more than the scans. |
| The nearest cells | They need 10 to 25% of the codes. |
| **A wide search, checked by shared scans** | Chosen |

Shares of the scan's neighbors that a wide search misses, and its mean CPU time, on the marketplace workload at 4M × 128. The rows are from 76 to 134 sampled
unfiltered queries. The scan took 170 ms.

| Search for 100 neighbors | Of the first 10 | Of 100 | ms |
|---|---|---|---|
| Four levels above the target's | 0.020 | 0.019 | 2.7 |
| Six levels | 0.014 to 0.020 | 0.009 to 0.013 | 6 |
| The highest level | 0.008 to 0.011 | 0.005 to 0.008 | 11 |
| A fixed beam of 8,192 | 0.016 to 0.020 | 0.008 to 0.011 | 10 |
| Margin 0.35, 20,000 expansions | 0.007 to 0.008 | 0.004 to 0.006 | 15 |
| **Margin 0.35, 60,000 expansions** | 0 | 0.002 to 0.003 | 44 |
| Margin 0.5, 40,000 expansions | 0 | 0.001 to 0.002 | 67 |

The first guess, a few levels more, was wrong: it would hide half of the allowed misses. A wide beam without a margin stays in the query's own
cluster. The chosen search has 45,000 expansions at 4M, and its budget grows as the fourth root of the nodes. On 750,000 all-mpnet-base-v2
embeddings even six levels missed only 0.002. Filtered searches missed 0.001 at six levels, so they take the highest level.

## The check

A wide search cannot see what no link leads to. So each probe pays for 2^20 nodes of a scan, and the probe that completes the sum runs one. If the last 64
of those show that the wide search misses a third of what the target allows, every probe scans, as before. A table of up to 2^20 nodes, and a filter with that few matches,
always scan.

Adding the wide search's mean miss rate to every measurement would avoid those scans. But single queries miss up to 0.6, so the mean of 64 checks has
a standard error of about 0.005, and the effort would follow its noise.
