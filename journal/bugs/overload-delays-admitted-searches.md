# An overload made admitted and routed searches late

**Found by** the run of the main job at 20 million vectors, and reduced by an independent tester (a model) of spikes.

**How it showed.** Through a router, nearly no answer was timely. Admitted costly searches took seconds, and a search on the pool got 5% of a core instead of 25%.

**Cause.** A node sees one batch of each routed connection, which looks like clients that wait for their replies, and the router knew only the wait in its own pipelines.
A search that waited for a costlier class was checked only when its turn came. A yield on the pool counted toward no share.

**Fix.** A router adds the shortest queue that its nodes report to a search's wait. That alone left no answer timely: what it admits while it checks every 2 s
whether the overload lasts stayed queued. So it now withdraws those searches. A flag in the batch would let the node decide, but needs a new cluster version.
A waiting search is checked every 50 ms. A pool thread runs in proportion to its last pause. See also [the age of searches](../age-of-searches.md).

**Result.** Unconfirmed: the machine had a load average of 300 to 500. With the withdrawal, the slowest routed answer fell from 18 s to 1.8 s, and timely
answers rose from 0 to 0.18 of the capacity, where 0.6 is expected.

**Tests.** `withdraw_a_queued_routed_search_when_an_overload_begins`, `refuse_a_routed_search_for_the_queue_of_its_node_only_in_an_overload` and `refuse_a_started_search_before_the_one_ahead_of_it_ends`.
