# Planning a graph ahead of its deltas, and cheaper inserts

## Problem

A graph plan needed the preceding delta applied, and waited for the repair step that ran beside the commit. Pruning took half of an
insert's CPU, and each insert was measured against up to 8,192 others that its search could not reach.

All times are CPU time on four cores of a machine at a load average of 100 to 500, one run each. They vary by 25%.

## Pending deltas

| Option | Verdict |
|---|---|
| A second link table for the planner | Not built: 38 GB at 300M vectors |
| A hash map of changed rows | Not built: about 25 serial insertions and removals for each insert |
| Write the codes of planned inserts to the table at once | Not built: after a change of leader they could overwrite another record's |
| **Keep each delta's sorted edits and a bitmap of its rows** | Chosen. Edits overwrite, so replaying them over a torn row gives the exact row. |

Only a training's outcome, a switch of code tables and a reset still make the next plan wait.

## Jobs

Sweep, audit and recoding share one queue type, whose jobs run on a pool of their own. A pruning that was done ahead used to be bound to a
hash of the whole row, so bulk loads could not use it. It now names only the links that it drops, and stays valid when others change.

In closed-loop churn at 128 dimensions, jobs take 31 to 40 µs of about 250 for each write. The sweep reads 50 rows for each delete at any size, and
prefetches the states of their targets from 2M slots on. It was not measured above 600,000 vectors.

## Signatures

An insert now measures only the unreached inserts that share one of eight minimum hashes of its beam. That scan takes about 3 µs in a bulk load.
Distances for recall 0.95, 0.97 and 0.99, with 100,000 vectors in batches of 4,096 and one search code for both:

| | Before | Signatures from 4 nodes for each unreached insert |
|---|---|---|
| all-mpnet-base-v2 | 1,545, 2,193, 4,722 | 1,529, 2,291, 4,808 |
| all-MiniLM-L6-v2 | 1,617, 2,373, 5,981 | 1,682, 2,422, 6,119 |
| `text`, 128 dimensions | 2,378, 3,619, 7,364 | 2,404, 3,617, 7,815 |

Two builds of equal vectors differ by as much, but most cells rose, so signatures now start at 16 nodes for each. The second column also measures
vectors only among the candidates that codes cannot separate. After two turnovers at that setting, MiniLM needed 1,581, 2,405 and 6,083 against
1,703, 2,629 and 5,432 for a new graph, and `text` 2,337, 3,608 and 7,382 against 2,411, 3,496 and 7,192.

## Pruning

| `text`, 128 dimensions, through the socket | Lookahead, µs for each insert | All threads |
|---|---|---|
| One row of distances at a time, 300,000 vectors | 190 | 367 |
| Four rows together and a SIMD transposition, 600,000 vectors | 186 | 336 |
| The hub test and the minimums vectorized within each block, 300,000 vectors | 149 | 297 |

I expected the second step to give the gain, but it left the hub test scalar. For loops over one or two blocks the compiler chose gathers
across blocks, or a vector loop whose remainder did all the work.

## Parameters that stay

150,000 vectors, before the faster pruning. Each cell has the µs for an insert, and the distances for recall 0.97.

| | MiniLM | `text`, 128 dimensions |
|---|---|---|
| **Beam 128, 30 links, 2 spare words, limits 1.03 and 1.2** | 299; 2,748 | 238; 3,638 |
| Beam 96 | 274; 3,210 | 209; 3,836 |
| Beam 64 | 158; 4,076 | 125; 4,219 |
| 26 links | 276; 2,858 | 194; 3,607 |
| 4 spare words | 292; 2,859 | 224; 3,772 |
| First limit 1.1 | 221; 3,081 | 245; 3,718 |
| Second limit 1.12; 1.3 | 292; 2,649 and 285; 2,674 | 228; 3,844 and 226; 3,603 |

A sweep at 5% dead nodes instead of 2.5% saved 0 to 15% of a replacement, for about 5% more slots. It was not adopted.

## What is left

150,000 inserts/s on 32 cores allow 213 µs for each. Of the 297 above, the traversal takes about 60, pruning about 85, the rest of the plan
and its check 45, calibration 29, apply 21 and the audit 19. Next: decide a link back from its own row of distances instead of pruning the full row
again, and skip the audit of an insert whose own search proves it reachable.
