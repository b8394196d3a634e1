# Short codes in the order of the cells

## Problem

At 19.25M × 128, filters of 5% and 20% that reject the query's region read 180,000 to 330,000 codes, three quarters of all reads, for a recall of 0.952 to 0.965.
The escalation of a far query read all codes. Each code of a cell search is a random cache line.

Times are CPU milliseconds through the socket, at the least effort, on the marketplace data with 150 to 400 queries. Unless stated, the machine was overloaded and 2 to 3 times slower than
an idle one: a bare loop took 7 ns for each sequential cache line, and 11 to 22 for a random one. In a node of 20 GB a random line took about 50, presumably for its page walk. So counts decided.

## Decision

- A **short code** has the sign of each component of a code's difference from its centroid, and a byte each for the magnitude, the norm and the residual: 18 bytes for a code of 64.
  A page holds those of 64 members, transposed, so one byte shuffle looks up four signs of all members.
- A test rejects a member that is beyond a **threshold** by 2.4 standard deviations of its error. The threshold follows the estimate of the last result, and changes only between steps of whole cells.
- **The test of a candidate is repeated** from its pinned code and centroid, and only that counts. So a page may be skipped, outdated or absent: when it has few matches, when its cell has a later
  centroid than the search's version, or before a load has encoded it. No format changes, and nothing is replicated.
- `apply` encodes inserted and moved nodes, and the cells with new centroids. A load encodes all once it is verified.
- A **scan of all cells** uses the same steps. It must refute itself like a scan of codes: a first version did not, and had a recall of 0.25 to 0.44 for a third of the queries outside the basis.

| Alternative | Why not |
|---|---|
| A trained product quantizer, as in the prototype | 16 points in 4 rotated dimensions leave 0.34 of the variance in theory, and signs 0.36. Signs need no codebook. |
| Signs of the code itself, which never change | By calculation 1.35 times the error, and 2.5 times the survivors |
| Searches encode outdated pages | A node with few searches and many writes would encode thousands of pages in each |
| Members sorted by a filter field | A tested page already has 38 to 47 matches of an opposed filter, and 13 to 25 of a conjunction, whose second field is independent |
| Signs without a dither of the centroid | Built first. In a cell as narrow as a few steps, a third of the components tie with the centroid's, and their signs then follow it. A range missed 5% to 7% of its matches. |

## What each change gave

| Change | Effect at 19.25M |
|---|---|
| Short codes alone, with one link expansion for 32 matches | Opposed 20%: 231,000 codes or their bytes in place of 260,000, and no less time. Links had half of the reads. |
| One for 96, 300 and 1,000 | 15.2, 12.7 and 13.3 ms in place of 16.7, and a recall of 0.961, 0.965 and 0.961 in place of 0.954 |
| One for 384, on 500,000 MiniLM embeddings | **A recall@100 of 0.956**: 89 expansions. Now 3√matches, and 0.983. |
| A ranking margin that is wider by 1 | Recall@100 of a conjunction of 20%: 0.967 to 0.979, for 100 more vector reads. The tolerance had to spend 40% more work for as much. |
| Unused entries that every test rejects, and prefetches into the second-level cache | A scan of all cells: 72 to 37 ms, which is the rate of the bare loop. With codes it took about 400. |
| A margin of 1.5 or 2.6 in place of 2 | Within 3%. The lower one cost up to 0.007 of the recall on MiniLM, so it is 2.4. |
| Steps of up to 1,024 cells in place of 256 | 15% slower, as they overshoot |
| Testing pages with 2 matches in place of 5; a longer prefetch distance; other weights of the radius in the order of cells | No gain |
| Compaction of the pages, which were 63% full after a bulk load | 5,787 pages in place of 7,474, at 300,000 |
| A scan of all cells reads the far ones in the order of their pages | 44 to 31 ms. A bare loop took 4.6 ns for a line in long runs, 7 in runs of a cell, and 10.5 in runs of a page. |
| That scan is refuted by the estimate of its middle candidate, not by the worst case of its last | 0% to 4% of the unrelated queries in place of about half |
| A tolerance of 0.12 in place of 0.08 | 20% to 25% faster, but recall@100 on MiniLM fell to 0.975. Not kept. |

## Results

5M × 128 on an idle machine, as medians of three alternating runs of 200 queries: mean milliseconds (recall). "After" includes the faster selection by sketches, and precedes the last change of the
[tolerance](bugs/filtered-recall-falls-with-size.md), which lowers it by 8% for the filters of 20%.

| Filter | `k` = 10: before | After | `k` = 100: before | After |
|---|---|---|---|---|
| Opposed 5% | 4.2 (0.984) | 3.0 (0.990) | 6.6 (0.978) | 5.1 (0.992) |
| Opposed 20% | 5.8 (0.973) | 3.5 (0.986) | 7.9 (0.967) | 5.7 (0.985) |
| Conjunction 5% | 7.8 (0.978) | 5.2 (0.983) | 9.1 (0.975) | 5.8 (0.988) |
| Conjunction 20% | 8.4 (0.975) | 4.6 (0.982) | 10.0 (0.964) | 7.1 (0.983) |

So the gain is 1.3 to 1.8 times with half of the misses, not the prototype's 3. On 500,000 MiniLM embeddings it is at most 1.4, and on 300,000 of them with unequal norms 1.3 to 2.7 under `L2` and `IP`.
There, short codes lose up to 0.013 of the recall, and 0.967 was the least. A restart of 5M took 2.6 to 3.0 s in place of 2.3 to 3.1.

## What stands in the way

- **The cells say little about far matches.** An opposed filter of 20% reads about 500,000 of its 3.85M matches: 13,000 pages, or 15 MB. At 4.6 to 10 ns a line that alone is 1.1 to 2.3 ms.
- **Random lines cost more than the pages:** about 20,000 survivors and members of sparse pages, two lines each, and 30,000 link targets. Pages were a sixth of the time.
- **The scan of all cells is linear**, and within 1.2 times of the bare loop: 360 MB at 19.25M. By calculation, half of the signs would do for an ordinary query, and not for a far one.
- A new quantizer was thought to encode all short codes within one `apply`. It encodes none: the switch removes every centroid, and a cell is encoded with its next one.
- The NEON kernel has not been run.
