# An isolated vector between many clusters was missed

Found in an earlier round, and listed in the guarantees as a known case.

Among 600 tight clusters, a quarter of the queries between an isolated vector and a cluster missed that vector. The
search ended in the cluster, whose 60 members filled the beam, and only about 30 clusters link to an isolated vector.

Such a cluster is a [hub](bug-16-hubs-end-searches.md) for the query, so the search now also passes through the next
clusters. The reported case finds 0.999 of the vectors. With 400 clusters whose norms vary, 191 of 200 are found, against
138; the other nine hits of each query are right. More than four hubs per search were not tried.

The other part of the report, up to 0.5% of unstructured vectors that do not find themselves under writes that never
pause, is unchanged: see [convergence](recall-convergence.md).

One more attempt failed. A pinned link can displace another, whose target then waits for the next pass, so the audit was
made to search for that target at once. Of 19,334 among 60,000 Gaussian vectors of 64 dimensions, a fixed beam of 64
missed 383 straight after the load, against 320 without the change, and 64 against 57 once idle. So the delay is not the
cause. The likely one is room: the long vectors need links from the few central rows, and each row has one pinned word.
With the default effort, 2 of the 3,000 longest were missed after the load, and none once idle.

Test: `find_an_isolated_vector_from_any_of_more_clusters_than_entry_points` in `crates/graph/tests/graph/clusters.rs`.
The expected failures of both parts are in `tests/known_issues/test_missed_vectors.py`.
