# Baseline: 0.3.0 (dccea1b) on the marketplace workload

**At 20M and at 3M, calibration switched the index to exact search in all six runs, and the primary answered about 20 searches/s.**

## Method

```sh
scripts/compare_binaries.py OLD --rows 20m --dimension 128 --seconds 10 --warm-up-seconds 120 --link-mbit 10000 --sections search write sync
scripts/compare_binaries.py OLD --rows 3m --seconds 10 --warm-up-seconds 60 --link-mbit 10000 --sections search write sync
```

The load generator is that of 185972d. An idle 32-core AMD EPYC virtual machine without AVX-512: a lone primary on 16 cores and a replica on 12.
Each cell is the median and range of three runs from copies of one load. The searches follow a warm-up that finished a delete sweep. The sync
and the last three rows have no warm-up of their own. The generator reported itself as the limit once, in the slowest price run at 3M.

| | 20M × 128 | 3M × 768, with payload |
|---|---|---|
| Bulk load, documents/s (one run) | 24,900 | 15,800 |
| Searches/s, saturated, with 15,000 churn writes/s offered | 18.7 (18.4–20.5) | 20.6 (19.7–23.3) |
| Churn writes/s meanwhile | 5,080 (4,790–5,100) | 3,850 (3,790–4,530) |
| Search p50 with 2,000/s offered | 15 s (11–20) | 16 s (15–17) |
| Failed searches; write p99 meanwhile | 13,600–15,400; 4.9–5.2 s | 15,300; 5.8–6.2 s |
| Recall of every K and kind | 1 | 1 |
| Raw copy | 12.2 s (12.2–12.4) | 10.5 s (10.5–10.7) |
| A new replica's first answer | 9.6 s (9.3–9.7) | 6.6 s (6.6–6.7) |
| The same to the raw copy | 0.78 (0.76–0.79) | 0.63 (0.61–0.64) |
| Runs in which it held 2,000 searches/s for 10 s | **0 of 3** | **0 of 3** |
| Its search p99 | 11 s (11–12) | 11 s (9.6–29) |
| All data local, to the raw copy | 1.88 (1.83–1.95) | 1.84 (1.83–1.87) |
| Write p99 during the sync | 3.9 s (3.8–4.0) | 4.0 s (3.9–4.3) |
| Price writes/s of 50,000 without searches; p99 | 50,000; 46 ms (19–69) | 49,600 (40,900–50,200); 196 ms (160–1,976) |
| Highest field-only writes/s | 107,000 (102,000–111,000) | 79,500 (78,600–93,000) |
| Highest churn writes/s | 23,800 (21,300–24,100) | 16,100 (15,800–16,200) |

## Exact search

`search_effort` was nil at the end of every warm-up. Before any other traffic and without writes, the 20M index answered 1,094 searches/s
for 10 s (one run). That is the fairer figure for a comparison of search speed: a ratio to 20/s would mostly show that calibration is stable.

The queries that cause the switch were not identified. At 700,000 × 128 without writes, 40 s of unfiltered Zipf traffic alone raised the effort to 640, and
50 s of marketplace traffic then left it there. The unrelated queries are [the hardest class](marketplace-workload.md), so they are the first suspect.

## Real embeddings

**750,000 were not measured.** These figures are for 250,000 all-mpnet-base-v2 embeddings on four cores of a heavily overloaded machine: two for the
primary and one for the replica, on loopback, with 1,000 churn writes/s and 100 searches/s. Only the recalls and the effort carry over.

| | Median (range) of three runs |
|---|---|
| `search_effort` after the warm-up | 416 |
| Unfiltered recall@10; recall@100. All other kinds had 1. | 0.995 (0.994–0.997); 0.997 (0.996–0.997) |
| Searches/s, saturated | 444 (274–449) |
| Search p50; p99 | 5.3 ms (2.8–34); 61 ms (35–406) |
| A new replica's first answer; runs in which it held | 1.9 s (1.7–2.0); 3 of 3 |
| Highest field-only; churn writes/s | 64,500 (60,200–70,900); 4,780 (4,220–5,090) |

## 0.4.0 against the first version

`scripts/compare_binaries.py` at 500,000 × 768 with `--sections search write sync`, on a 32-core EPYC. Commit d06f6cdc ran once, after two runs of 42c0387.
The searches are not at equal recall: those of the first version miss 0.95.

| Measure | 0.4.0 | First version |
|---|---|---|
| A saturated primary under churn, searches/s | 4,760 | 3,080 and 3,400 |
| Writes/s meanwhile | 13,500 | 5,430 and 6,940 |
| Recall@10; recall@100 of the worst kind of search | 0.985; 0.991 | 0.90; 0.85 and 0.90; 0.84 |
| p99 at 2,000 searches/s under churn, ms | 28 | 141 and 129 |
| Bulk load, documents/s | 20,500 | 18,200 |
| Highest churn; field-only updates/s | 22,900; 196,000 | 22,600; 177,000 and 19,900; 182,000 |
| p99 of churn; of price writes, ms | 48; 17 | 101; 68 and 130; 82 |
| A new replica's first answer, s | 1.2 | 3.2 and 3.1 |
| It then held its rate and lag | **No** | In both runs |
| Its search p99, ms | 346 | 152 and 242 |
| Write p99 during the sync, ms | 420 | 2,420 and 2,230 |

## Filters of 0.4.0 at 3M × 768

Broad filters that exclude the query's region cost the most. These are p50 and p99 in ms from `vecgraft bench filters --seconds 0.7`, with K = 10, 8 connections and no writes.
Without a filter they are 0.59 and 13. The target is a p99 of 3 ms, and at most 10 ms, at 20M × 128 under writes.

| [Filter](../docs/benchmarking.md#filters-and-ranges) | 0.01% match | 1% | 20% |
|---|---|---|---|
| `price` | 0.28; 0.42 | 2.1; 6.2 | 0.89; **22** |
| `correlated` | 0.27; 0.39 | 0.80; 7.3 | 0.76; **20** |
| `distant` | 0.28; 0.40 | 4.2; 6.2 | 14; **40** |
| `conjunction` | 0.41; 0.57 | 4.9; 8.9 | 20; **55** |
