# A large reply delayed other routed reads beyond their `TIMEOUT`

**Found by** an independent tester (a model) of the clients.

**How it showed.** While one client read 160 MB through a router over 1 Gbit/s, small searches with `TIMEOUT 100` took up to 2 s.

**Cause.** All reads of an event loop share one connection to a node, and a reply is one message. The router enforced no `TIMEOUT` while a node sent bytes.

**Fix.** Batches and replies of over 1 MiB use a second connection, which opens at the first of them. A router or a peer ends a search 50 ms after its `TIMEOUT`, whatever the node does.

That timer first failed a finished search whose reply waited for a slow read of the same batch, as a second tester found. A node now begins no read that can outlast
the `TIMEOUT` of a finished one (`test_answer_a_search_with_a_timeout_before_a_later_read_ends`).

**Result.** The slowest of 30,000 searches took 0.41 s, at a load average of 200.

**The router's event loop** still copied such a reply twice in one step, as a third tester showed. The time was mostly page faults. A frame of 4 MiB or more is now read 1 MiB at a time, and decoded on the read pool. The pool also
applies `WITHPOSITION`, `EXEC` or a cursor, and the connection takes the result without a copy. Slices of the frame would need no thread, but a slow client would then keep the whole frame while the budget counts only its unsent part.

| Slowest `PING` beside three replies, at a load average of 120 | Before | After |
|---|---|---|
| A cursor of 160 MB | 983 ms | 19 ms |
| An aggregation of 160 MB | 500 ms | 34 ms |
| A value of 60 MiB | 267 ms | 11 ms |

The slowest search with `TIMEOUT 100` of both testers' scripts took 155 ms. The node still encodes the reply on one of its event loops, as it does for its own clients, and the router sends other reads elsewhere meanwhile.

**Cost.** Up to one more connection for each event loop and node.

**Tests.** `tests/routing/test_large_replies.py`, and `test_answer_a_small_read_while_a_large_reply_is_in_transit`. A search that is withdrawn after 250 ms counts as a wait for data: `test_start_no_write_of_a_closed_client_after_a_late_search`.
