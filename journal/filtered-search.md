# Filtered search

## Problem

A marketplace filters nearly every search. At 20M documents a filter can match 200 or 10 million of
them, near the query or far from it. The search must return K hits at a recall of 0.95, and should
take under 10 ms. A scan of the matches is linear, and a traversal that ignores the filter can pass
millions of rejected nodes.

## The filter index

One index per stripe, over slot indexes, cut into independent segments of 262,144 slots. Segments
bound every single operation, so a scan can release the publish lock between them, and a hash table
resize cannot stall `apply`.

| Field | Structure | Rejected |
|---|---|---|
| TAG, TEXT | Hash table of Roaring bitmaps; a unique term is stored inline. A column of one-byte fingerprints for point checks | Only a column of term ids: a rare tag would read 80 MB |
| NUMERIC | A column of ordered keys, and unsorted buckets of up to 256 slots that partition the value order | A B-tree of (value, slot): no constant-time estimate, and a descent per document on the sync path |
| VECTOR | A column of node ids, only if the schema has other fields | Reading each match's document: two more cache misses per node |

The rejected structures were not built.

## Traversal

| Option | Outcome |
|---|---|
| A beam of accepted nodes as wide as the unfiltered beam (`c2c303e`) | Expands `beam / selectivity` nodes: by calculation 11,000 at 1%, and it took the publish lock once per node. |
| Walk only accepted nodes, with two-hop expansion (ACORN) | Not built. Published recall falls below 0.75 at 1% selectivity, and it needs a filter check (two cache misses) for every neighbor of every neighbor. |
| Treat the search as an unfiltered one for R results, where R is the number of expansions until the K-th acceptance (`59821f5`) | Chosen as the first phase. It checks about one measured node in 25, in batches, and needs no selectivity. |

Recall@10 and distances per search of the chosen rule at 1M × 128, in-process, with a fixed beam of
110, which gives 0.976 and 2,832 unfiltered. The correlated filters keep one end of a random
direction; "near" and "far" are the quarter of the queries at the same and the opposite end.

| Matches | Independent | Near | Far |
|---|---|---|---|
| 50% | 0.976, 3,717 | 0.981, 3,076 | 0.978, 9,036 |
| 10% | 0.985, 8,507 | 0.977, 5,912 | 0.993, 62,979; 9% gave up |
| 1% | 0.993, 36,787 | 0.987, 26,711 | 91% gave up |

On the real embeddings, every case that finished had 0.972 or more.

## The crossover

The first version compared costs from the global selectivity. That is wrong in both directions: a
1% filter around the query needs few expansions, and a 10% filter far from it needs seven times more
than an independent one.

Now a traversal gets the scan's cost as its budget, counting a traversed node as two scanned
ones (first three), and is tried whenever that budget is twice an unfiltered search. After 64 expansions it
extrapolates its acceptance rate, and gives up as soon as the prediction exceeds the budget. A
traversal is never returned half done, so a wrong guess costs time and not recall.

A profile showed 31% of a scan waiting for node ids one at a time, and 58% of a traversal in its
heap, its visited set and its prefetches. `07a65bf` batches the first and replaces the two
structures. Their separate gains are unknown: the only alternating runs were on a machine so busy
that an unchanged search varied by a factor of four.

## First results at 20M

Searches/s, p99 and recall@10 with NUMERIC filters at 20M × 128, on a 24-shard replica (`90816a4`) of
a 16-shard primary. One 2-second run each: 16 connections in a closed loop, client and server on the
same 16 cores of a shared machine, recall on 500 queries. Bold figures miss the 10 ms aim.

| Matches | Independent | Contains the query's category | Excludes it |
|---|---|---|---|
| 50% | 13,500/s, 3.9 ms, 0.988 | 11,700/s, 4.6 ms, 0.991 | 5,600/s, **17 ms**, 0.964 |
| 10% | 6,000/s, 7.2 ms, 0.987 | 9,900/s, 5.7 ms, 0.992 | 2,800/s, **51 ms**, 0.960 |
| 1% | 1,800/s, **24 ms**, 0.993 | 8,600/s, **13 ms**, 0.995 | 1,300/s, **22 ms**, 0.996 |
| 0.1% | 6,100/s, 5.7 ms, 1.0 | 5,900/s, 5.7 ms, 1.0 | 6,200/s, 5.7 ms, 1.0 |
| 0.001% | 20,500/s, 2.3 ms, 1.0 | 19,200/s, 2.5 ms, 1.0 | 22,100/s, 2.0 ms, 1.0 |

The primary ran an older build (`3a5ea72`), which built the graph and calibrated for its own traversal:
unfiltered, the replica had 44,400/s, 0.9 ms and 0.958. Promoted and calibrating for itself, it had
a recall of 0.980 unfiltered, and 0.971 and 0.964 for the 50% and 10% filters that exclude the
query's category.

## The five misses

All figures below are from a 24-shard replica at 20M × 128 with 8 threads, 400 queries, on a machine
whose other cores were saturated. The CPU time of an unchanged search varied by 30% between runs, so
profile shares and distance counts decided, and gains below that noise have no figure of their own.

### Cost per node

| Profile showed | Change | Effect |
|---|---|---|
| 45% of a traversal in the exact visited set: probing, growing, rehashing | A direct-mapped cache of 32,768 cells, and an exact set of the taken nodes only | Listing neighbors fell to 6 to 9% |
| Then 27% in the binary heap. Its threshold came from the first 32 of 256 entry points, so nearly every node entered it. | Two unordered lists, with a selection for each step | 10 to 12% |
| 27% of a 1% scan in building a Roaring bitmap of a numeric range, only to iterate it | Scans take offsets straight from the buckets; an OR removes duplicates with a bit set | 5% |
| 58% of a search for 8 tags in posting lists: a cold binary search for each tag and node | A one-byte fingerprint of each document's only term, prefetched; the posting list confirms a hit | 11%, for 1 byte per document and field |
| At 0.001%, reading the keys of the outer buckets | The 14 spare bits of a bucket entry hold the key's position within the bucket | 0.65 to 0.37 ms at the median |

Prefetching in bursts of 128, as in the unfiltered traversal, and collecting the addresses of a batch
of filter checks before prefetching them, took the distant 10% filter from 5.4 to 3.5 ms of CPU. One
burst of 512 for the node column was slower than alternating bursts of 48.

A scan still costs 25 to 30 ns a match, down from 65. It reads two random lines for each, the node id and the code,
and a loop of bare prefetches took 9 to 14 ns a line at the same time. I expected sorting the nodes
to help, because of page walks. In that loop a partition or a full sort gained at most 2 ns, and in
the server `sort_unstable` cost more than it saved.

Giving up was also wasteful. The budget counted work already done, so a 1% traversal that was nearly
finished could start over as a scan. It now counts only the predicted rest. The slack may widen a
traversal to twice its width for R, not 16 times, and nodes beyond the routing bound are checked
without being expanded. Together these took the independent 1% filter from 11 ms to 3 ms at the median.

### Matches in regions away from the query

The sampled method of this section and the next was [removed later](#isolated-matches).

A 10% filter that excludes the query's category still ended in a scan of 2M matches whenever the
query lay in a large category. Weaviate and Lance handle this by measuring matching nodes only,
seeded with random matches, and bridge rejected nodes with a second hop. Call the fraction of a
match's links that lead to matches its cohesion. It is 0.3 to 0.6 for whole categories, and equals the
selectivity for an independent filter.

Recall of the queries that were handed to a traversal of matches only, seeded with the nearest 64 of
a sample:

| Filter | Cohesion | 390 matches expanded (about 20,000 distances) | 1,030 (about 40,000) |
|---|---|---|---|
| 50%, distant | 0.6 | 0.930 | 0.962 |
| 10%, distant | 0.35 to 0.55 | 0.89 | 0.94 |
| 1%, distant | 0.2 to 0.5 | 0.81 | 0.87 |
| 1%, independent | 0.01 | 0.71 | 0.71 |

So it is far weaker than I had assumed. The nearest matches are outliers of their categories, and
most links to them come from rejected nodes. A sample four times as large changed nothing. It is
used only above a cohesion of 0.2, with a width inversely proportional to the cohesion, and only if
the scan would cost clearly more, which is from about 200,000 matches. The second hop was not built:
it measures or checks 900 nodes for each match.

The same measurements explained the thin margin of the first phase: on distant filters it had 0.950
to 0.960 even when it finished. The two traversals miss different nodes, so a finished first phase now
continues among the matches if their cohesion exceeds its own acceptance rate.

| After the first phase | 50%, distant | 10%, distant | 50%, independent |
|---|---|---|---|
| Nothing, slack × 1.25 | 0.958 | 0.953 | 0.987, 1.0 ms of CPU |
| Nothing, slack × 1.5 | 0.974 | 0.963 | Not run |
| Up to 4 R matches, slack × 1 | 0.968 | 0.979 | 0.971, 0.7 ms |
| The same, also seeded from a sample | 0.968 | 0.979 | |
| Up to 8 R matches, slack × 1.1 (chosen) | 0.971 | 0.972 | 0.975, 0.8 ms |

### What a traversal of regions cannot see

This design was rejected at first because nothing detects the matches that it misses. That remains
true in principle: a few matches scattered near the query, but too far for the first phase, are not
linked to the regions. Two guards narrow the gap.

- The rarest alternatives of each OR are listed completely and join the sample.
- If one of the 24 nearest sampled matches has no matching link, and under 0.5% of its second
  neighbors match, the search scans. Without the second condition, outliers of real regions sent
  over 1% of the queries to a 60 ms scan. With the node's own back links counted, the guard never
  fired; a test found that.

Scattered matches below about one in 1,000 of all matches can escape the sample. `docs/search.md`
stated that limit.

## Searches without KNN

Median time at 20M documents, `scripts/measure_queries.py`, one run each.

| Search | Before | After | Change |
|---|---|---|---|
| `* SORTBY price` | 641 ms | 1.2 ms | One stripe gives a value that a page of matches does not exceed; only matches up to it are read |
| 10M matches, `SORTBY price` | 311 ms | 20 ms | The same |
| A range with 10M matches | 67 ms | 22 ms | A range over a fifth of the buckets reads the column |
| `VECTOR_RANGE` with 10,000 matches | 843 ms | 326 ms | The scan ranks codes, not vectors |
| `* SORTBY cat` | 1,597 ms | 1,237 ms | None. The order is that of whole values, which the index of single tags does not hold. |

## What is still slow

On the fresh 20M graph, three of 19 filters miss the 10 ms aim, by 9 to 28%. After a turnover with
drift, whose effort is about 45% higher, six miss it, with up to 23 ms. All of them exclude or thin out
the query's own category. By the cost rules, their slowest searches either traverse regions widely or
scan 200,000 to 350,000 matches after an abandoned traversal. The scan is within 1.5 times of its two random reads per match. A large gain needs the
codes stored in the order of the filtered field, or links built for each tag, and neither was built.

## Defects that a reading of the code found

The random tests missed all three, because they had one schema, shallow filters and few deletes of
results.

| Trigger | Effect | Fix |
|---|---|---|
| `KNN` with a broad `VECTOR_RANGE` filter, on a schema of vectors only | The process aborted: the prefetch indexed a column that such a schema lacks | Vector fields are not prefetched |
| `KNN` with 63 nested ORs, which the parser allows | The stack overflowed: each level held a bit set of 32 KiB | The set is on the heap, and sized by the segment's members |
| A result is deleted during a scan of the matches without codes | k − 1 hits, because a short list means that no more match | A short list is measured again |

## Isolated matches

The stated limit was a wrong answer under default settings. A tag with 60,000 distant matches and 30 near the
query had a recall of 0.06, and with 100,000 it had 0.995 on one node and 0.07 on another, because the sample
depended on the shard count. The sampled method (last in `3d7dd7d`) is deleted. A search now either passes its last
hit by the margin, through all nodes, or scans all matches. The question was what could replace its speed.

Below, R is the rank of the tenth match among all nodes. The real sets are 500,000 × 384 (MiniLM) and
250,000 × 768 (MPNet) package descriptions, with package names as queries.

### Rejected: fewer expansions

I expected that a traversal could expand far fewer than R nodes if it asked the filter about every measured node,
because each node has 30 incoming links. A simulation with exact distances and the true R refuted that. Recall
depends on the ratio of expansions to R, and hardly on R or the data. Each cell is recall without and with the
expansion of the nearest 400 matches afterwards, for queries with R from 300 to 2,000.

| Expansions | 1% independent, `catalog` 3M | The same, MiniLM | 10% distant, `catalog` 3M | The same, MiniLM |
|---|---|---|---|---|
| R / 4 | 0.73, 0.74 | 0.73, 0.74 | 0.56, 0.95 | 0.62, 0.94 |
| R | 0.95, 0.95 | 0.94, 0.95 | 0.85, 0.98 | 0.89, 0.98 |
| 2 R | 0.98, 0.99 | 0.98, 0.98 | 0.95, 0.99 | 0.95, 0.98 |

Matches that link to each other can be found cheaply, but an isolated one needs 2 R. The continuation among the
matches stays, because it only adds results: on the distant 50% filter it raises 0.953 to 0.973 for 26% more
distances, where a wider margin needs 39% for 0.975.

### Rejected: coarse cells

Each node would store the number of its k-means cell, and a scan would read the codes only of matches in near
cells. I measured in NumPy the fraction of the matches that must then be read for a recall of 0.99, with the best
fixed fraction and no cost for a stopping rule.

| Cells | 10% distant, `catalog` 3M | 1% distant | 10% distant, MiniLM | 1% distant |
|---|---|---|---|---|
| 256 | 0.26 | 0.64 | 0.89 | 0.98 |
| 4,096 | 0.14 | 0.24 | 0.70; 0.65 with each cell's spread | 0.81; 0.79 |

Cells would help only on the synthetic data, since a distant query is about equally far from all cells of real
embeddings. They would also add a comparison with 4,096 centroids for each vector to every sync and restart. The
scan got cheaper without them: filter rows are now `NodeId`s, so it reads one code for each match, in ascending
order, at about 12 ns. The traversal's budget went from a half to a third of the matches.

### Gaps

The first version without the sample (`801b120`) passed the original input and still had a hole, which I found by
constructing data against it: 1,500 rejected nodes around the query, 200,000 matches in a second cluster, and 12
matches in the empty space between clusters. Its recall was 0.44. The margin shrinks with R, which is right if the
number of nodes grows steadily with the distance. Here R counted a cluster that says nothing about the nodes around
the last hit.

| Rule | That input | The same if a scan cost 10 times as much | 1,000 separate clusters, own cluster excluded: recall, distances |
|---|---|---|---|
| Margin scaled by R | 0.44 | | 0.977, 3,400 |
| The full margin for every R | Not run | | 0.999, 21,900; but 5 times the distances for an independent 1% filter on `catalog` |
| Scaled by the nodes within the margin before the last hit, and a predicted cost that grows with the expansions | 1.0 | 0.82 | 0.999, 24,300, and 33% scan. On MiniLM 41% of the independent 10% searches scanned, against 7%. |
| That margin; after a gap, scan unless that costs 8 times the traversal (chosen) | 0.999 | 0.89 | 0.999, 14,700, and 68% scan |

A gap means that most nodes before the last hit, and more than a beam, are nearer by more than the margin. It
changed the distance counts on `catalog` and MiniLM by about 5% at most. A scan after every gap would be exact, but a filter
that excludes a document's own 100 near-duplicate chunks would then scan the whole index.

What remains is the graph's own limit, which an unfiltered search shares: a vector in a gap whose incoming links all
come from beyond the margin. A filtered search misses it if the scan is too expensive, as in the third column.

Two smaller faults had the same kind. R was fixed when the tenth match was seen, although matches accepted on the
way down from the entry points are far away; it is now recounted at each step. And a traversal stopped at twice its
width even inside the margin. It now has the unfiltered limit of 16 times, and the same rule for a scan after that.
On the real sets 3 to 7% of the searches with a broad filter reach that limit and scan, which sets their p99.

### Cost

Server CPU time for each search at 3M × 128, as a ratio to `3d7dd7d`, on the same graph and with
`EF_RUNTIME 64 EPSILON 0.26` on both. The two servers answered blocks of 50 queries alternately. Cells give the
median and the range of three runs on an overloaded machine, where the unfiltered ratio was 1.11 (0.79 to 1.50). They
include the new filter indexes and codes.

| Matches | Independent | With the query's category | Without it |
|---|---|---|---|
| 50% | 1.14 (1.12 to 1.60) | 0.98 (0.96 to 1.94) | 1.01 (1.00 to 1.03) |
| 10% | 1.27 (0.84 to 1.34) | 1.27 (1.16 to 1.49) | 1.21 (1.09 to 1.24) |
| 1% | 0.97 (0.69 to 0.98) | 1.07 (0.97 to 1.43) | 0.84 (0.76 to 1.08) |
| 0.1%; 0.001% | 0.60 (0.43 to 0.97); 0.60 (0.60 to 0.62) | | |
| One tag | | 0.71 (0.51 to 0.75) | 0.62 (0.35 to 1.08) |
| 8 tags; 400 tags | | | 0.53 (0.37 to 0.54); 0.41 (0.33 to 0.45) |
| All but the query's tag; 90% | | | 1.12 (0.94 to 1.49); 1.26 (0.81 to 1.38) |
| A conjunction, 10%; 1% | | | 1.26 (0.99 to 1.29); 0.63 (0.56 to 0.65) |
| 10% and a few isolated matches | | | 0.99 (0.80 to 1.16) |

Distance counts are free of that noise. Against the old traversal without its sample, the new rules add 1 to 5% for
most 50% filters and negations, 10 to 11% for independent and correlated 10% filters, and 13 to 17% for distant ones.
The 400 tags gain because the cost model now counts terms: checking one node against them took 7 µs.

I did not load 20M. Exact search there gives R = 280 at the median and 11,000 at p99 for the distant 10% filter, and
40 and 4,600 for the distant 50% filter. At about 45 distances for each unit of R and 30 ns each, their p99 would be
15 to 25 ms and 6 ms, against 10.9 and 8.0 ms before. That is an extrapolation.

## Ranges

A range ran the calibrated `KNN` search for growing counts, and so inherited its recall: 0.980 to 0.986 for 10 to 24
matches on the real sets. Recall and distances for 10 matches, from a beam of 64 and a margin of 0.26:

| Beam, margin | MiniLM | `catalog` 3M |
|---|---|---|
| × 1, × 1 | 0.987, 6,200 | 0.985, 5,600 |
| × 4, × 1 | 0.989, 9,000 | 0.995, 14,200 |
| × 1, × 2 | 0.994, 24,400 | 0.999, 25,400 |
| × 2, × 1.5 (chosen) | 0.996, 18,900 | 0.997, 12,300 |

The traversals now stop where a scan is cheaper. The scan used to rank each block again for doubling counts. It now
makes one pass, and reads the vectors whose lower bound is within the radius.
