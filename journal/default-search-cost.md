# Where a default search on `text` spends its time

## Problem

At 100,000 × 768, a default search on a one-core node cost 280 µs, and 445 µs beside 500 writes/s, against 121 µs on `3d7dd7d`.
Its recall was 0.993 for a target of 0.97. The suspects were searches that leave the event loop and are repeated, work that
writes cause, and the [floor](calibration.md#a-floor-for-the-slack).

`experiments/traversal/trace_stopping_rules.patch`, for `827b41a`, logs the counts and the thread's CPU time of each graph search
in a server, and reads the stopping rule from a file. The machine had a load of 80 to 380 on 32 cores, so counts decided. Its
latencies varied tenfold between equal runs, and none is quoted.

## Counts

`bench search` with its Zipf frequencies, 20,000 requests, at width 64 and slack 0.26. The graph search averaged 248 µs.

| Outcome | Requests | CPU time | Each | Expansions | Codes | Full vectors |
|---|---|---|---|---|---|---|
| Answered on the event loop | 98.8% | 86% | 216 µs | 344 | 5,800 | 29 |
| Discarded by the event loop | 1.2% | 2% | 423 µs | 418 | 8,400 | 0 |
| Repeated: a beam of about 1,100 | 0.8% | 3% | 1.1 ms | 1,119 | 18,900 | 135 |
| Repeated: a saturated beam, then two scans | 0.4% | 8% | 4.7 ms | 664 | 212,600 | 928 |

- **The slack is the cost.** The median search has 152 expansions, and over a tenth have more than 1,000. The most frequent
  query is among those: 7% of the requests and 20% of the time. So this benchmark depends much on its data seed.
- **Repeats waste 2%,** much less than I expected. But they exceeded 1% of the requests, so the p99 included a hand-off to the pool.
- **Writes add no search work.** At 500 writes/s a search on the loop had 347 expansions and 5,850 codes, and none of 14,500
  restarted. The figure of 445 µs divides all CPU time of a node by its searches. On a one-core primary with 1,000 searches/s the
  event loop took 380 to 450 µs for each search with and without writes. The other threads went from about 0.1 to 0.6 cores: 0.2 for
  `pipeline`, 0.08 to 0.16 for `calibration`, and the rest for consensus, the applier and the lookahead.

## Chosen: two changes that alter no answer

| | Before | After |
|---|---|---|
| The event loop keeps a beam of up to 2,048, not 1,024. Repeated requests | 1.4% | 0.35% |
| After a saturated beam the first scan keeps the longest list, whose prefix is the short one. Time of such a search | 5.7, 5.9 ms | 4.4, 3.7 ms |
| Share of the time in discarded attempts and on the pool | 14% | 5 to 6% |

These are two alternating runs of 10,000 requests on another graph of the same data. The total falls by only about 5%, which is
below the noise. A search can now hold its event loop for about 2 ms.

## Rejected

Recall and code distances at the floor, each query once. `r` is the number of expansions until the last result was expanded.
"Absent" are queries for 100 topics in an index of 100 others, which must reach 0.95. "Groups" are 5,000 groups of 30 near-duplicates.

| The whole slack applies up to | `text` | mpnet | MiniLM | Absent | Groups |
|---|---|---|---|---|---|
| **1,024 candidates**, as before | 0.992, 5,760 | 0.987, 4,340 | 0.976, 4,180 | 0.961 | 0.983 |
| max(256, 16 r) | 0.992, 5,510 | 0.987, 4,300 | 0.976, 4,150 | 0.961 | 0.976 |
| max(256, 8 r) | 0.991, 4,890 | 0.986, 4,040 | 0.975, 3,950 | 0.958 | 0.966 |
| 256, and 0.7 of the slack up to 1,024 | 0.988, 3,690 | 0.983, 3,200 | 0.970, 3,070 | 0.888 | 0.957 |
| 1,024, with a slack of 0.22 | 0.989, 4,130 | 0.981, 2,990 | 0.967, 2,920 | 0.917 | 0.965 |

All rows had the later scan that is described next. A rule that keeps the absent topics saves at most 15%, and takes half of the
groups' margin. A wide beam finds its last result late, so convergence rarely ends it.

- **Scan only at three times the width,** which is nearer to a scan's real cost. It removes every scan on `text`, at recall 0.9922
  instead of 0.9926, and half of the vectors that groups of 100 near-duplicates read. But random queries on 80,000 MiniLM vectors
  fall from 0.949 to 0.942.
- **The same for related queries only** (`experiments/traversal/resume_saturated_beam.patch`). Random queries kept their recall,
  but it spared a scan for only 0.02% of the requests, and 0.34% still scanned.

## What remains

The first row of the counts falls only with a smaller slack for the queries that do not need it. At 0.22, `text` keeps 0.989 with
28% fewer distances, while absent topics miss the promise. I did not find a signal that separates the two. The next candidate is
the ratio of the first result's distance to the distances of that result's own links, which should be high for an absent topic. It
is untested. Until then, `TARGET_RECALL 0.95` selects that slack.
