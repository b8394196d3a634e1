# A traversal could run without end

Found while testing [the treatment of hubs](16-hubs-end-searches.md), on 40,000 vectors with ten groups of 1,200
noisy placeholders. One search of a few hundred ran for ten minutes, until it was killed, and its memory grew.

The visited cache may forget a node, so a node can enter the beam twice. Its duplicate displaces the last candidate and
is removed later. The beam was then shorter than its limit, so its bound rose and admitted the displaced node again,
whose links led to further duplicates. The trace showed a beam of 1,020 to 1,024 nodes after 300,000 expansions. The
beam's code was that of 5ac28ac.

The bound now rises only when the convergence rule widens the beam, which takes a new result. A negative bound is also
rounded down, because a candidate rounds a negative distance up. Recall and the number of distances are unchanged on
MiniLM embeddings.

Test: `admit_no_dropped_node_after_duplicates_are_removed` in `crates/graph/src/search/beam.rs`.
