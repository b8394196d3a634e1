# Recall and cost of filtered searches

## Problem

Calibration judges all filtered searches together, and most of them are scans that miss nothing. So it lowered their effort to the least one,
where a broad filter that rejects the query's region had a recall of 0.949 at 3M × 128. The marketplace's mean for each kind, 0.989 or more, hid that.
The least effort must therefore serve the hardest kind by itself.

All figures are for 200 queries at that effort, from `scripts/measure_filters.py --fixed-effort`, on `text` at 3M × 128 or on 750,000 MiniLM embeddings.
The machine was overloaded, so counts decided. The simulations used the product's links and cells, and exact distances.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| The stopping rule allowed too much | Misses halve as the work doubles, so what the second half replaces is about what is still missing. It allowed 8% of the nearest 75. | See below |
| Wide cells came first | The score was distance − 0.3 × radius. But members are on average √(distance² + radius²) away, so a wide cell is worse. | distance² + radius² − 0.6 × distance × radius |
| Traversals were trusted at the edge of the matching region | One that found its tenth match at rank 185 of all nodes, within 4 times the expected rank, had a recall of 0.4 | Abandoned beyond 3 standard deviations of the expected rank |

Simulated recall@10 of cells alone for an opposed filter of 20%, by cost in codes:

| Order | 20,000 | 40,000 | 80,000 | 160,000 |
|---|---|---|---|---|
| Distance − 0.3 × radius | 0.567 | 0.697 | 0.824 | 0.924 |
| Distance | 0.666 | 0.782 | 0.885 | 0.949 |
| Distance² + 0.5 × radius², which the new score approximates | 0.720 | 0.818 | 0.902 | 0.959 |
| The same, with half of the cost spent on links among the matches | 0.883 | 0.941 | 0.969 | 0.985 |
| A traversal through all nodes | 0.579 | 0.701 | 0.808 | 0.896 |

## The stopping rule

Mean and p99 cost, in thousands of codes, at which each rule reaches a recall@10 of 0.97 in the simulation:

| Rule | Opposed 20% | Opposed 60% | Independent 5% | MiniLM, opposed 20% |
|---|---|---|---|---|
| The best fixed budget, which no search knows | 96, 109 | 107, 124 | 21, 25 | 33, 39 |
| Stability of the nearest 30 | 121, 530 | 104, 594 | 19, 157 | 37, 255 |
| Of the nearest 100 | 107, 385 | 107, 439 | 16, 77 | 34, 152 |
| **Of the nearest 300** | 94, 254 | 88, 319 | 16, 59 | 37, 98 |
| The same, with a tolerance that grows with the work | 91, 155 | 79, 175 | 15, 37 | 30, 63 |

A longer list is a less noisy sample of the same convergence. The growing tolerance needs a scale for each filter: with √matches as that scale it gained
nothing at equal recall of the worst kind, and a fixed one would lose recall in a large index.

## One traversal

The filtered traversal had its own loop, frontier and visited cache, and a continuation among clustered matches with five constants. It now sets the limits
of the common loop from the rank that it observes, and cells replace the continuation.

Following links among the matches used to check every target and then measure the accepted ones. The checks were 20% of a cell search, because each is a cache
miss. It now measures all targets and checks the nearest. A rejected node uses up budget, so links get little work where they rarely lead to matches, without a
rule for that.

A cell search whose ranking was refuted, about 1 in 100, scanned all matches, which set the p99. It now re-ranks with the full margin, and then repeats with
8 times the candidates. A scan keeps 12 candidates for each result in place of 4: for 100 results of an opposed 1% filter, 2% need the second pass in place of 67%.

The cost model priced listing an index entry 4 times too high. Conjunctions of 1% therefore searched cells, at 3 times the cost of their scan.

## Results

Recall@10 and @100:

| Filter | Before | After | After, MiniLM |
|---|---|---|---|
| Opposed 20% | 0.956, 0.957 | 0.966, 0.970 | 0.986, 0.986 |
| Opposed 60% | 0.950, 0.949 | 0.964, 0.963 | 0.980, 0.985 |
| Conjunction 20% | 0.961, 0.957 | 0.974, 0.968 | 0.984, 0.984 |
| Independent 20% | 0.980, 0.972 | 0.979, 0.968 | 0.984, 0.986 |

Recall@1,000 is 0.965 or more for these kinds, on 40 queries. The new order and a stricter rule alone (a656ba2) gave 0.961 or more. Against that commit, mean and p99
milliseconds for `k` = 10, as medians of three alternating runs of 100 queries. Single runs differed by up to a factor of 2.5.

| Filter | a656ba2 | With the changes above |
|---|---|---|
| Opposed 5% | 4.3, 17 | 3.8, 11 |
| Opposed 20% | 7.2, 42 | 4.9, 15 |
| Conjunction 1% | 4.7, 11 | 3.2, 12 |
| Conjunction 5% | 7.1, 15 | 6.1, 21 |
| Conjunction 20% | 13.9, 45 | 6.8, 23 |
| Independent 20% | 1.0, 5.8 | 0.7, 5.3 |

On a replica under 18,000 price writes/s, correcting searches for the changes since their position was about 5% of the CPU time, and the apply 11%. A stamp for each slot
could save only the first part, and was not built.

## Roofline

An opposed filter of 20% needs about 100,000 codes at 3M on `text`, and 48,000 on MiniLM. Each is a random cache line, and a loop of bare prefetches takes 9 to
14 ns for one. So this method cannot go below about 1.2 ms at 3M, and its cost grows about as √matches. A p99 of 3 ms at 20M would need short codes stored in the order of
the cells, at 16 to 32 more bytes for each vector, which every new replica would have to build or receive.

## No gain

| Idea | Result in the simulation |
|---|---|
| Spending part of the work on a traversal through all nodes | The same recall for the same cost, or less |
| Reading the cells of the nearest matches next | Up to 0.02 for conjunctions, and a loss for opposed filters |
| Skipping link targets whose cell has been read | Their cell lookups cost what their codes do |
