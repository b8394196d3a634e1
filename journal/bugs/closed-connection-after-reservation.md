# A closed connection wrote after it had waited for a reservation

Found by an independent check: large records. [Bug 29](29-closed-connection-writes.md) again, through the [wait for room](large-replies-kill-full-node.md#the-kinds-together).

**How it showed.** With a full client budget, redis-py sent a large `HGET` and an `HSET`, timed out, closed, and wrote the key on a new connection. The first `HSET` then overwrote that acknowledged write.

**Cause.** Only waits for an index or a position made the next write check its socket. Other waits rely on the read-ahead to reach the end of the input, and that stops while the budget is low.

**Fix.** Each of the three waits for a reservation counts like a wait for a position. After any other wait with a low budget, the socket's readiness shows the end of the input.

**Cost.** A half-closed connection starts no write after it has waited for a reservation.

**Test.** `test_start_no_write_of_a_client_that_closes_during_a_reservation`.
