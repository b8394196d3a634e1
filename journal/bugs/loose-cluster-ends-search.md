# A large loose cluster ended a search

Found by an independent check of [the treatment of hubs](16-hubs-end-searches.md).

Beside products of 2,000 listings with a cosine of 0.8, queries that mixed such a product with a rare one had a recall
of 0.74. The cluster is a local minimum, but too loose to count as a hub, and lifting it by the query's distance
would move it little. Likewise, a query of norm 0.6 beside zero vectors had 0.94: twice their distance was still
nearer than ordinary vectors.

A finished search now checks whether its beam lies in one cluster, by comparing distances within it with those to 32 entry
points. If so, and the query is outside the cluster or the beam has overflowed, one more traversal lifts the cluster to the
distance of those entry points. The two cases get 0.996 and 1.000. Requiring an overflow alone failed: the slack held only a
part of the cluster, and recall stayed at 0.74.

Under `IP` the slack was measured from the norm of the nearest entry point. A placeholder at the center left none, and filtered
recall was 0.80. It is now at least that of a typical vector, and the recall is 0.96.

On MiniLM embeddings a search computes 1% more distances under `COSINE`, and 18% more under `IP`.

Test: `find_a_product_beside_a_large_loose_cluster` in `crates/graph/tests/graph/hubs.rs`.
