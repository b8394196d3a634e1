# A router's closed-loop clients were refused, and an overload went undetected

**Found by** an independent tester (a model) of the router. The second fault showed while this one was reproduced.

**How it showed.** 3,000 connections that each awaited their reply got `TIMEOUT`, and routed searches failed when a node was lost at 70% load.
With slow searches and 512 connections, a real overload was detected only after 11 s.

**Cause.** A node counted routed searches in its backlog, which grows when a router moves load to it. A search recorded its connection's backlog once, when it began to wait,
so requests that arrived during a long wait did not count. At 16,000 searches/s, chance alone changes the backlog by the 32 searches that counted as growth.

**Fix.** Each connection counts its own unanswered searches as they arrive, and nothing else counts. Growth must exceed an eighth of a sample's answers.

On a quiet machine, at 3ee7de8d, three runs had no refusal. Six runs that killed or cut off one of four replicas at 70% load failed no search.

**What remains.** At load averages above 200, two of three runs still had refusals, by the router. In the one that was examined they began at the start, when its backlog built up, and the refused clients then returned as gradually as an open loop.
A later run at a load average of 190 refused half of the searches for 20 s. Up to that point, clients that start over 0.5 s send exactly what an open loop sends through a pool of idle connections.
Counting only pipelined searches and new connections would tell them apart once the pool is full. It was rejected by calculation: 10,000 connections at three times a capacity of 5,500/s fill in 0.9 s, at each check.

**Cost.** A node no longer refuses routed searches unless its own clients overload it. The router does.

**Tests.** `count_no_search_that_another_process_has_sent`, `count_the_searches_of_connections_without_the_longest_pipeline` and `take_no_fluctuation_of_the_backlog_at_a_high_rate_for_an_overload`.
