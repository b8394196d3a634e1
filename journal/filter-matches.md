# Selecting, listing and checking the matches of a filter

## Problem

At 19.25M × 128, selecting by sketches was up to a third of a cell search, and listing over 40% of a narrow conjunction. Tag filters, which the
marketplace lacks, were worse: a tag and a price range took 44 ms, and a list of eight tags 33 ms.

## What the hardware allows

Nanoseconds for each cache line of a table of 1.2 GB in huge pages, on one virtual core of a shared Zen 4 machine:

| Order of the lines | No prefetch | To the first level | To the second level |
|---|---|---|---|
| Random | 20 | 19 | 12 to 13 |
| Ascending, one in 100 | 13 | 13 | 6 |
| Random runs of 12, like a bucket or a cell | 14 | 14 | 9 |
| Sequential | 5.5 | 7 | 3 to 5 |

Sorting halves the cost although the guest has huge pages, so the host's page walks are probably the limit. A scan pays 7 ns for a code at 1% of the nodes,
and 30 to 40 at 0.1%. Setting or testing one bit of a segment's 32 KB takes 1.0 and 1.4 ns in every form that was tried (bytes, words, masks, batches of eight).

## Changes

The machine's speed varied by a factor of 2, so shares of a profile and interleaved searches on two nodes decided.

| Change | Effect |
|---|---|
| A page's high and low bytes are in separate lines, and a summary inside the range spares both | With SSE2, a conjunction of 5% at 3M is 1.17 times as fast, with the same answers |
| The tests use the selected instruction set, and summaries that decide nothing are skipped | From 44 to 23 ns for a page of an independent filter, and from 17 to 8 for a correlated one. Most of the rest waits for memory. |
| A conjunction tests first the operand that has rejected the most pages | The order of the terms no longer matters. Not measured by itself. |
| Two ranges are intersected as their buckets arrive | 1.1 times as fast for conjunctions of 0.1% and 1% at 3M |
| A list is intersected with a sparse bitmap through bits, not by binary searches | A tag and a range: from 44 to 7.6 ms |
| A fingerprint proves a tag if no other term of the segment shares it. It has the leading bits of the term table's order, so the probe that finds the term shows that. | Searches of the postings fell from 8% to 3% of a cell search for eight tags |
| The lookups of 32 segments are prefetched stage by stage | From 35% to about 15% of a search that matches 0.01% |
| A scan reads no states, because the matches at a position are live | 1.2 times as fast for 100 results of 0.1% and 1% at 3M |
| A scan of `n` nodes keeps √(`n` / 16,384) times as many candidates, up to 4, in batches of 2¹⁹ | Far queries that read the codes twice: with an opposed 1% of 19M, from 30% of them to none |
| A traversal that has met too few matches is abandoned before its coarse traversal | An opposed filter of 1% for 100 results: from 353 to 212 expansions, and from about 7.5 to 5.5 ms |

## The cost model

Milliseconds for 10 and 100 results with each method forced, at the least effort:

| Filter | Scan | Cell search | Traversal |
|---|---|---|---|
| 19M, independent 1% | 4.3, 5.4 | 5.6, 7.3 | 6.2, 45 |
| 19M, independent 2% | 8.3, 8.6 | 5.3, 7.6 | 4.4, 25 |
| 19M, independent 5% | 15, 17 | 6.2, 8.7 | 2.5, 9.1 |
| 19M, opposed 1% | 4.5, 5.4 | 5.8, 8.2 | |
| 19M, conjunction 1% | 11, 12 | 7.1, 10 | |
| 3M, independent 5% | 2.4, 3.9 | 2.5, 4.6 | 1.3, 6.5 |
| 300,000 × 768, independent 20% | 2.3, 3.9 | 1.4, 2.9 | 0.8, 3.2 |

A traversal's distance costs 5 scanned matches at 19M, 3.7 at 3M and 2 at 300,000 × 768, where the model had 2 for all. So filters of 0.1% began
traversals that could not pay, and those of 1% finished them. The price now grows with the index, and that of a scan with the length of the codes.
One price of 4 lost up to 17% in the small index. A conjunction of 1% at 19M now searches cells for 10 results, whose recall is that of the other
cell searches and no longer 1.

## Result

CPU milliseconds at 19.25M and the least effort, on 50 other queries: medians of three alternating runs, before and after these changes and
[short codes](short-codes.md), which only cell searches use. The older build had link-time optimization, which is worth about 5%.

| Filter | 10 results | 100 results |
|---|---|---|
| Independent or opposed 0.01% | 0.70, 0.45 | 0.99, 0.66 |
| 0.1% | 2.0, 1.1 | 2.3, 1.8 |
| 1% | 6.3, 4.5 | 6.9, 5.3 |
| Independent 5% | 1.9, **2.1** | 10.6, **12.2** |
| Conjunction 0.01% | 1.9, 1.7 | 2.4, 1.9 |
| Conjunction 0.1% | 4.6, 4.2 | 5.4, 5.1 |
| Conjunction 1% | 13.0, 9.8 | 14.7, 13.6 |
| One tag of 0.75%; eight of 4.5% | 4.1, 2.6; 30, 11 | |
| A tag of 2.4% and a range of 10% | 48, 8.7 | |
| The marketplace's mix, for both counts | 4.54 to 4.77, 2.96 to 3.37 | |

At 50,000 × 128, 300,000 × 768 and 500,000 MiniLM embeddings the mix is unchanged within 6%.

## No gain

| Idea | Measurement |
|---|---|
| Huge pages for the heap, which has the buckets and columns | After `MADV_COLLAPSE` of 3.4 GB, listing kept its share, and checks fell from 7% to 4% of a filtered traversal. The tables of codes, links, vectors and sketches already have them. |
| Cheaper pinned reads | A replica that applied 12,000 churn writes/s needed 14% more CPU for a search than an idle node, with 4% more documents. The corrections for later changes were under 1% of the profile, apart from inlined ones. |
| Cheaper accounting of memory | A pipelined `HGET` took 1.71 to 2.04 µs against 1.64 to 1.95 in 0.4.0, five alternating runs, and 3% more samples. That is 0.1 µs for a search. |
| Prefetching the filter's columns with the links of a traversal (59e2e4db) | 0.93 to 1.07 times the CPU in 15 interleaved comparisons. The page walk only moves into the prefetch. |
| Giving a cell search the opposed queries that a traversal answers, a tenth | The recall at 3M rose by 0.001 to 0.004 for 10 results, and not for 100 |
| Scanning 1% of the nodes in the order of the cells | 11 to 33 ms against 4 for the list, before the second row above |
| A byte or a few bit planes for each row, in the order of the rows | Not built. Streaming 256 KB for each segment and field would at best halve the listing of two ranges of 10%, for a further copy of each field. |

## What stands in the way

- A conjunction of two ranges reads every entry of both, at 1.3 to 1.7 ns against 1.2 for its two bit operations alone. That is 40% of a search for
  0.1% or 1%. Only an index over both fields would avoid it.
- A scan reads one cache line for each match, which is over half of its time, and sorts the matches, which is a tenth and halves the cost of those lines.
- At 768 dimensions the ranking refutes 60% to 90% of the scans of 5%, whose second pass reads up to 3,000 vectors. Their recall is 1.
- A traversal's prediction of its remaining cost is noisy. Where two methods cost the same, as for 100 results of an independent 5%, a search often
  pays for a part of both.
