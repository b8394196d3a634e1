# The router gave the primary searches while replicas idled

**Found by** the run of the main job at 20 million vectors, and reduced by an independent tester (a model) of spikes.

**How it showed.** With replicas at 45% load, the primary got a fifth of the searches. In a spike they took half of its cores, and the write p99 rose from 88 to 1,165 ms.

**Cause.** The primary's cost was its latency plus 6 ms. One search of 15 ms raised a replica's average by more than that. Nothing limited the cores that routed searches took on a voter.

**Fix.** [Roles are ranked by their waits, and a voter offers only its spare cores](../routing-by-spare-capacity.md). The primary's share in that case is now 5 to 7%.

**Cost.** A voter whose writes use all of its cores runs routed reads on one event loop. No message changed.

**Tests.** `keep_searches_of_mixed_costs_off_the_primary_while_replicas_are_half_idle`, `send_a_voter_without_spare_cores_no_search_unless_it_is_the_only_node` and `offer_only_the_cores_that_writes_leave`.
