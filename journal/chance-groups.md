# Groups that arise by chance

On one graph of 200,000 vectors the beam level alternated between 6 and 10 about once a second, at three times the cost. Four later runs of that size
(`text`, `text` with `SQ4`, `catalog` and real embeddings, 100 to 150 s each) stayed at 6, apart from the start margin. One of them showed the likely cause:
two queries that missed 60% fell into one run of 64, `find_outlier_groups` took the run for a hard group, and it was gone 20 queries later, as the runs' borders moved.

The miss model has one cluster size, and real misses have a long tail. A simulation of 200 windows, in which a tenth of the queries miss one neighbor and
0.4% miss six to ten, compared scaling a run's evidence down by the ratio of its own cluster size to the window's:

| Scaling | False groups | Found: 32 queries that miss one each | 5 of 32 miss all | 4 of 32 miss all |
|---|---|---|---|---|
| None | 11 | 197 | 200 | 198 |
| By the square root of the ratio | 1 | 197 | 200 | 108 |
| By the ratio | 0 | 197 | 85 | Not run |

Each removes false groups by missing real ones with a recall under 0.9. A false group costs time and a missed one gives wrong answers, so the test is unchanged.
Not tried: raising only the budgets of the group's own queries, as hard topics do.
