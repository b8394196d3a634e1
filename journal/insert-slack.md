# Inserts continue within a slack

**Problem.** On 750,000 mpnet embeddings a search in one process took 75 µs at recall 0.951 and 205 µs at 0.981, where SymphonyQG took about 105 and 290 on the same
core. The floor is 1.4 and 2 times its rate through the socket. The machine was loaded, so counts decided.

## What did not help

A model of the traversal on the stored links, with exact distances and 1,000 queries. Cells are the nodes measured for recall 0.95 and 0.985.

| Variant | Nodes |
|---|---|
| As today | 1,660; 4,600 |
| A slack that shrinks with the expansions | 1,623; 4,290 |
| A slack that shrinks while the results are stable | 1,676; 4,946 |
| A far node's neighbor is measured only when a second node links to it | 1,572, with twice the expansions; not reached |
| A true neighbor as a further seed, which bounds the gain of any seeding | 1,381; 4,059 |

Seeding from cells would measure 5,200 centroids to save at most 280 to 540 nodes, so it was not built.

A loop of random 128-byte reads took 11 ns for each, and one with a kernel's arithmetic 14 to 23 ns: the two hardly overlap. A prefetch beside each estimate saved 3 ns
of the 44 that a code costs, and [lost at 20M](traversal-page-walks.md).

## The links

250,000 mpnet embeddings and 2,000 queries, one build each; two builds of the first row differed by 4%. Codes are those for recall 0.95, 0.975 and 0.985.

| Insert | Its expansions; µs | Codes |
|---|---|---|
| A beam of 128, as before | 129; 383 | 1,327; 2,246; 3,830 |
| Occlusion limits 1.0 and 1.1 | | 1,329; 2,375; 3,741 |
| 48 words for each row | Not counted; 514 | 1,411; 2,312; 3,672 |
| 256 more candidates, from the nodes already measured | Not counted; 433 | 1,377; 2,385; 3,756 |
| A beam of 400 | Not counted; 652 | 1,218; 1,846; 2,701 |
| The same, with only the nearest 128 as candidates | Not counted; 530 | 1,217; 1,910; 2,830 |
| A beam of 128, and slack 0.4 | 541; 635 | 1,150; 1,760; 2,474 |
| A beam of 96, slack 0.35, at most 320 expansions | 231; 416 | 1,218; 1,994; 2,899 |
| The same with slack 0.28 | 188; 383 | 1,258; 2,120; 3,098 |

**Wrong guess:** I took the gain of a wide beam for that of more candidates. It comes from the near neighbors that a short search misses, whose links are the ones
that a hard query lacks. A slack spends expansions on the inserts that have such neighbors, and a narrower beam pays for them in pruning.

| With slack 0.35 | Before: µs; codes | After |
|---|---|---|
| 250,000 MiniLM embeddings | 276; 1,694; 3,128; 6,363 | 344; 1,420; 2,367; 3,982 |
| `text`, 400,000 × 128 | 197; 1,687; 3,087; 6,398 | 243; 1,634; 2,660; 4,565 |

**Decision.** A beam of 96, and then slack 0.32 up to 288 expansions, between the last two rows of the first table. More would help searches further, but the primary's
CPU limits the write rate. `EF_CONSTRUCTION` raises both limits.

## Result

750,000 mpnet embeddings through the socket, queries 1,000 to 1,999, and SymphonyQG in process, in three alternating rounds on a loaded machine. Its times are interpolated to equal recall.

| Setting | Recall | Codes | CPU time of the event loops | SymphonyQG | Ratios | Floor |
|---|---|---|---|---|---|---|
| Default | 0.987 to 0.989 | 5,835, 4,757, 4,758 | 397, 336, 312 µs | 720, 545, 640 µs | 1.8, 1.6, 2.0 | 2 |
| `EF_RUNTIME 32 EPSILON 0.135` | 0.945 | 1,702 | 130, 144, 149 µs | 143, 110, 133 µs | 1.1, 0.8, 0.9 | 1.4 |

Both floors are missed. Before, a default search read 7,598 and 5,476 codes at 0.985 and 0.986 in the first two rounds.
