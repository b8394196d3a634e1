# A search trusts the hits of one cluster, and misses another

Found by an independent tester (a model), whose part was the fixes of recall. **Open.**

**How it showed.** A query for the sum of two categories gets 0.82 at `k` = 10 and 0.77 at 100, as in 0.4.0. One between a category and a brand of 90 products
gets 0.89, where 0.4.0 turned to exact search and got 0.98. Under `IP` with norms that vary by 10%, queries for a rare brand get 0.81.

**Cause.** The traversal converges in one cluster, whose hits are near and not isolated, so [the search's own check](../far-hits.md) accepts them. With bands of norms, no query counts as foreign.

**Tried.** Judging the hits of all ranks does not notice it. Starting the traversal from the nearest cells is untried. The check stays, because without it rare brands got 0.15.

**Test.** `tests/known_issues/test_unnoticed_misses.py`, expected to fail. The case of `IP` has none.
