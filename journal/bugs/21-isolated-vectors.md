# An isolated vector between many clusters was missed

Found in an earlier round, and listed in the guarantees as a known case.

Among 600 tight clusters, a quarter of the queries between an isolated vector and a cluster missed that vector. The
search ended in the cluster, whose 60 members filled the beam, and only about 30 clusters link to an isolated vector.

Such a cluster is a [hub](16-hubs-end-searches.md) for the query, so the search now also passes through the next
clusters. The reported case finds 0.999 of the vectors. With 400 clusters whose norms vary, 191 of 200 are found, against
138; the other nine hits of each query are right. More than four hubs per search were not tried.

That count was misread as 5% of misses: for eight of the nine queries the isolated vector was not among the true ten nearest.
Counting only queries whose nearest vector it is, 14 of 8,000 missed it. In 12 of them no hub was recognized, because several clusters
shared the beam and none was its majority. A search now accepts a hub if one other sampled node of the beam is within a tenth of the
hub's radius. That leaves 1 of 8,000; requiring two such nodes left 4. Inserts keep the majority rule, so the links are unchanged.

| Missed hits and CPU µs, one run through the socket | Before | After | Filtered, before | After |
|---|---|---|---|---|
| 400 clusters and 400 isolated vectors, 3,200 queries | 7; 1,395 | 2; 1,855 | 7; 1,567 | 2; 1,882 |
| 4,000 groups of 30, 1,000 unrelated queries | 2; 6,285 | 1; 6,912 | 2; 1,920 | 2; 3,345 |
| MiniLM, 100,000 vectors, 1,000 text queries | 85; 194 | 72; 196 | 71; 397 | 58; 472 |

Between 1,000 groups of 100 near-duplicates in 128 dimensions, a query costs 0.5 ms at 5ac28ac, 7 ms before this change and 8 ms after it.
Recall is 0.998, 1.000 and 1.000.

The other part of the report, up to 0.5% of unstructured vectors that do not find themselves under writes that never
pause, is unchanged: see [convergence](../recall-convergence.md).

One more attempt failed. A pinned link can displace another, whose target then waits for the next pass, so the audit was
made to search for that target at once. Of 19,334 among 60,000 Gaussian vectors of 64 dimensions, a fixed beam of 64
missed 383 straight after the load, against 320 without the change, and 64 against 57 once idle. So the delay is not the
cause. The likely one is room: the long vectors need links from the few central rows, and each row has one pinned word.
With the default effort, 2 of the 3,000 longest were missed after the load, and none once idle.

Giving them that room failed too. An overfull row kept a link whose target had fewer than eight others, and dropped a nearer one.
It removed at most a sixth of the misses of a fixed beam, lowered the recall of other queries, and made inserts 14% slower. It was discarded.

| Gaussian vectors after the load, without and with it | Of 10,000 own vectors, missed by a beam of 64 | Of 5,000, by the default effort | Recall with a beam of 128 | µs per insert |
|---|---|---|---|---|
| 60,000 × 64 | 134, 123 | 1, 0 | 0.858, 0.851 | 238, 272 |
| 400,000 × 48 | 575, 478 | 2, 0 | 0.741, 0.720 | 261, 296 |

Tests: `find_an_isolated_vector_from_any_of_more_clusters_than_entry_points` and
`find_an_isolated_vector_when_several_clusters_share_the_beam` in `crates/graph/tests/graph/clusters.rs`.
The expected failures of both parts are in `tests/known_issues/test_missed_vectors.py`.
