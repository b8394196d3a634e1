# The recall of opposed filters fell with the size of the index

- **Found by** the full-size run: 0.952 for an opposed filter of 20% at 19.25M, and 0.966 at 3M.
- **Causes:** the re-ranking after a cell search had the margin of a traversal, which lost 0.003 at `k` = 10 and 0.011 at 100. And among more matches, a doubling of the work finds a smaller part of the
  missing ones, so the same tolerance of the stopping rule misses more.
- **Fix:** the margin is wider by 1. From 500,000 matches on, the tolerance falls with their eighth root. The exponent is fitted to sizes up to 19.25M.
- **Result** at 19.25M and the least effort, on 400 queries: recall@10 went from 0.949 to 0.971, and 0.962 without the lower tolerance. Recall@100 went from 0.953 to 0.975 without it.
  The 7% of these queries that a traversal answers have only about 0.92.
- **Cost:** half as many vector reads more. The lower tolerance takes 24% more time at 3.85M matches, which [short codes](../short-codes.md) more than save.
- **Test:** `tolerate_fewer_replaced_candidates_among_millions_of_matches` checks the tolerance. The recall differs only among millions of matches, where `scripts/measure_filters.py --fixed-effort` measures it.
