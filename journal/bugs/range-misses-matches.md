# `VECTOR_RANGE` on a graph misses a few matches

Known since [ranges use the graph](../filtered-search.md). Open. The promised 99% of the matches holds.

**Cause.** A traversal cannot prove that no unvisited vector is within the radius.

**Attempts.** A range widens the beam and the slack of a `KNN` search by two factors. Larger ones were tried, on ranges of ten matches, with one run each:

| Data | Factors of the beam and the slack | Missed | CPU µs |
|---|---|---|---|
| Gaussian, 200,000 × 32, 20,000 matches | **2, 1.5** | 24 | 898 |
| | 2, 2 | 6 | 2,156 |
| | 2, 3 | 0 | 9,932 |
| | A scan of all codes | 0 | 2,588 |
| MiniLM, 300,000 × 384, text queries, 10,000 matches | **2, 1.5** | 9 | 2,348 |
| | A scan of all codes | 0 | 4,148 |

Beam factors of 3 to 8 had the results and the cost of the scan, which the cost model prefers to so wide a beam at these sizes. Whatever missed nothing cost
as much as a scan, which a large index cannot afford for each query. The factors are unchanged.

**Test.** `test_find_every_match_of_a_range_on_a_graph` in `tests/known_issues/test_missed_vectors.py` is expected to fail.
