# The eviction of a client that had not written hid its reason, or freed nothing

The first was a lead of an independent check. The second was found while fixing it, and by another check (large records), who showed that redis-py then applies a write 11 times.

| How it showed | Cause | Fix |
|---|---|---|
| redis-py reported a transaction beyond the client budget as `ConnectionError`, after resending it | Only a connection that had written got `OOM` for each remaining request. Any other got one error, and the client waited for the rest. | Every evicted connection gets them all |
| A request of 30 MiB hung until the output timeout of a client that did not read a reply of 50 MiB | The request evicted that client, which kept its reply because the budget was not exceeded yet | It keeps large replies only if it has written. A reservation waits at most 2 s for evicted clients. |

**Cost.** An evicted client that stops inside a request keeps its connection, without buffers, for 5 s more.

**Tests.** `test_name_the_limit_to_a_stock_client_whose_transaction_exceeds_it` and `test_free_the_replies_of_a_reader_that_a_large_request_evicts`.
