# Recall of far queries in a large index

## Problem

At 3M × 128, the marketplace's unrelated queries had recall 0.89 at k = 10 and 0.91 at k = 100. They are 1% of the traffic, too few for
[calibration](stable-calibration.md) to single out, so the least effort must serve them. Their budget had been chosen at 750,000 vectors.

All figures are for one graph of 3M `text` vectors, with 400 queries of each kind. A *mixed* query is the sum of two ordinary ones.
A cell has the recall and the mean expansions.

## k = 10 lacks budget

| Slack; budget | Ordinary | Mixed | Unrelated |
|---|---|---|---|
| 0.26; 1,024, as before | 0.983; 323 | 0.961; 921 | 0.895; 1,567 |
| 0.30; 1,024 | 0.987; 445 | 0.967; 1,086 | 0.897; 1,694 |
| 0.26; 2,048 | 0.984; 356 | 0.970; 1,247 | 0.946; 2,405 |
| 0.26; 3,547 | 0.984; 392 | 0.973; 1,465 | 0.971; 3,556 |
| **0.26, and 0.24 after 384 expansions; 3,547** | 0.984; 330 | 0.964; 1,097 | 0.967; 3,124 |
| 0.22, and 0.24 after 384 expansions; 3,547 | 0.982; 276 | 0.959; 1,041 | 0.965; 3,053 |

The budgets now grow with the square root of the node count from 250,000 on, which gives 3,547 here. The exponent rests on these two sizes
alone. It costs the bound on the slowest search: the costliest expands 38 times as many nodes as the median one.

## k = 100 lacks slack

| Slack | Ordinary | Mixed | Unrelated |
|---|---|---|---|
| 0.131, as before, with any budget | 0.973; 581 | 0.946; 1,097 | 0.909; 2,200 |
| 0.161 | 0.980; 900 | 0.967; 1,789 | 0.938; 3,138 |
| **0.131, and 0.18 after 1,272 expansions** | 0.976; 788 | 0.960; 1,984 | 0.964; 6,069 |

So one rule serves both: a traversal that has not converged after six times its beam width is *hard*, and continues with a slack that
falls only with the eighth root of k.

## What failed

- **Continuing while results still change.** It estimates the remaining misses from those found in the last half or two thirds of the
  expansions. For equal recall of unrelated queries it needed 20 to 45% more expansions than a slack, and a quarter more for ordinary ones.
- **Escalating earlier.** The escalation starts again, so recall 0.967 took 3,755 expansions.
- **Synthetic far queries for calibration** were not built. They would leave each new index short until they are measured.

## Long vectors that share one error

`price3-small-ip` of `experiments/recall_matrix` had recall 0.86 and 0.91 with two of four seeds. Its 150 long vectors point along one
element, so the rounding of the query's projection shifts all their estimates alike. The trigger allowed four noise deviations and the
escalation three, so a query between the two lost the whole topic. With norm bands both now allow four, and 22 seeds give at least 0.997.
Other `IP` datasets read up to 35% more vectors, and one 73%.
