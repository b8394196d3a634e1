# Replies took seconds in an overload

**Found by** [the full-size run](../full-size-0.5.0.md): through a router, the slowest answers took 1.1 to 3.3 s in every 5 s of the peak.

**How it showed, small.** One node, one router and 1,536 connections at three times the capacity. 0.5% of the searches took 0.3 or 1.2 s of CPU time.
The slowest reply took 10.3 s through the router, and 1.1 to 1.2 s directly.

**Causes.**

- A node did not know that its router was overloaded, so it refused no routed search in the queue of a costly class. The delay that it reports covers only the cheap class.
- Nothing bounded a search that had begun: its run time, or its wait for a position, a holder or a silent node. The routing timeout of 3 s fits the slowest answers of the full-size run, whose replicas lagged. That run kept no record that tells these causes apart.
- A connection whose search ran elsewhere read its socket only every 250 ms. Later searches thus had late arrival times, and were missing from the backlog.

**Fix.** A search without `TIMEOUT` that has met an overload gets that error 700 ms after its arrival, whatever it does. One future enforces this for all waits.
An overloaded sender marks its batches, and the node then refuses a search that would wait over 200 ms. Without that mark, each search of a long queue would begin just before its limit.
A waiting connection reads ahead.

The limit is suspended while more searches exceed it than are answered, so a workload of only slow searches keeps getting late answers.

**Result.** In that case the slowest reply takes 0.71 s, directly and routed. Timely answers are 1.1 to 1.2 of the capacity, as before. One run each, at a load average over 100.

At 18M, at three times the capacity through a router and while ten replicas synced, the slowest reply took 0.72 s. With a donor and the primary killed at the peak it took 0.74 s. Later, near the capacity and outside an overload, single replies took 1.1 to 1.7 s.

**Cost.** In an overload, a search of over about 0.3 s of CPU time gets no answer, and its work is wasted. The mark is a new message of version 5.

**Tests.** `test_end_a_running_search_when_an_overload_begins`, `end_any_wait_of_a_search_that_has_met_an_overload`,
`refuse_a_started_search_of_an_overloaded_sender_on_a_node_that_is_not` and `suspend_the_reply_limit_for_slow_searches_but_not_for_a_stall`.
