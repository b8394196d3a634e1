# A large routed read waited for memory that it held itself

**Found by** an independent tester (a model) of the clients.

**How it showed.** Three routed clients read pages of 49 MB from a node with 128 MB of client memory. They got `OOM`, and another client's reads of 1.5 MB waited for 4 to 16 s. Directly, nothing failed. One routed reply above half of the budget always failed.

**Cause.** A link's unsent reply counts toward the budget of reads, where the finished read still had its own charge. If both did not fit, the read took the link's charge and began again. It then waited at the head of the memory queue, for memory that included that charge.

**Fix.** The link takes over the charge of the finished read, if the process has the memory for one copy.

**Result.** No error in two runs of the tester's four loads, and the small reads wait for at most 0.5 s.

**What remains.** A second tester (a model) filled a node's cgroup, and 5 of 2,200 routed reads of 1.5 MB got `OOM` at once beside pages of 52 MB. A link does not wait for memory, as a direct connection does for 4 s.
`test_wait_for_the_memory_of_a_routed_reply` in `tests/storage/test_client_peaks.py` shows that as an expected failure, in 6 of 8 runs.

Without the memory for a copy, the original fault also returns. In 384 MiB with a `--max-memory` above that, six routed clients read pages of 10 MB, and five of them got `OOM` after their wait. Six direct clients got none.
With the default limits, that cgroup had no error. A fix would have the read wait for both charges at once, and was not tried.

Large routed *requests* have a like effect. An independent tester (a model) of the clients repeated reads with a request of 62 MiB on a full node of 1 GiB. 18 to 35% of other routed `HGET`s of 2 MiB got `OOM` within 1.5 s,
and none if the large requests were direct. Their frames reserve the free memory. The error text is that of a read's own charge, which by the code waits only while other reads hold memory; that was not confirmed.

**Test.** `test_route_a_reply_that_fits_the_budget_of_its_node_only_once` in `tests/routing/test_large_replies.py`.
