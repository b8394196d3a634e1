# A large reply delayed other routed reads beyond their `TIMEOUT`

**Found by** an independent tester (a model) of the clients.

**How it showed.** While one client read 160 MB through a router over 1 Gbit/s, small searches with `TIMEOUT 100` took up to 2 s.

**Cause.** All reads of an event loop share one connection to a node, and a reply is one message. The router enforced no `TIMEOUT` while a node sent bytes.

**Fix.** Batches and replies of over 1 MiB use a second connection, which opens at the first of them. A router or a peer ends a search 50 ms after its `TIMEOUT`, whatever the node does.

That timer first failed a finished search whose reply waited for a slow read of the same batch, as a second tester found. A node now begins no read that can outlast
the `TIMEOUT` of a finished one (`test_answer_a_search_with_a_timeout_before_a_later_read_ends`).

**Result.** The slowest of 30,000 searches took 0.41 s, at a load average of 200. The router's loop still decodes such a reply in one step.

**Cost.** Up to one more connection for each event loop and node.

**Tests.** `test_answer_a_small_read_while_a_large_reply_is_in_transit`. A search that is withdrawn after 250 ms counts as a wait for data: `test_start_no_write_of_a_closed_client_after_a_late_search`.
