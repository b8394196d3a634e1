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

At a fixed tolerance, recall@100 of filters of 20% fell from 0.972 at 3M to between 0.961 and 0.966 at 19.25M. The wider ranking margin makes up for that. From 4M matches on, the tolerance falls with their eighth root, which is
extrapolated from these two sizes. A tolerance of 0.12 in place of 0.08 saved 20% to 25%, but lowered recall@100 on MiniLM to 0.975, so it stays.
