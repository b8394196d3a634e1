# Large requests and replies got a full node of 1 GiB killed

Found while checking the known issue on memory that no limit counts. An independent check found the third and fourth causes.

**How it showed.** A node with 16 threads was filled to its default limit in a 1 GiB cgroup. Then 24 clients repeated one kind of request, with values of 8 to 60 MiB. Each of four kinds got it killed within seconds.

| Cause | Fix |
|---|---|
| The allocator keeps freed pages for about a second, in which these requests free gigabytes | With under 2 GiB free, a block of 2 MiB or more returns its pages when it is freed |
| A hash read copied its document before it was charged, and an event loop encoded the reply after the charge had ended | The read is charged for the copy and the reply first, and an event loop for the encoding |
| The replies of a writing transaction were uncharged from its plan to their encoding | They count toward the write's peak, and hold the budget of reads until they are encoded |
| One `HGETALL` of 4,000,000 fields decoded them into 256 MB before any charge, and so did a write | The list of fields is charged before it is decoded. `HGET` and `HMGET` copy only their own fields. |

| Kind of request | Peak afterwards, in MiB |
|---|---|
| `HGET` | 913 |
| Two of them in a transaction | 897 |
| The same with a write | 855 |
| A request of 50 MiB | 982 |
| All kinds together | killed |

Each figure is from one run, on four busy cores.

## The kinds together

The next measurement gave the node room, and took the growth of its peak and the largest `client_buffer_bytes`. Both budgets were 128 MiB. Each figure is from one run.

| Load | Growth before, MiB | Charged | Growth after | Charged |
|---|---|---|---|---|
| One client, `HGET` of 60 MiB | 181 | 60 | 121 | 60 |
| One client, two of them and a write | 240 | 120 | 181 | 120 |
| 24 clients, requests of 50 MiB | 297 | 196 | 108 | 101 |
| 24 clients, all kinds | 548 | 284 | 230 | 120 |
| 48 clients, also `ECHO`, `HMGET` and requests of 500 arguments | Not run | | 325 | 140 |

That confirmed two causes. Buffers were charged after they had grown, and evicted clients held theirs while the others grew on. And a buffer was copied as it grew: the CRLF after a large value doubled its reply.

**Fix.** One rule: a buffer of 256 KiB or more is charged before it is allocated, and allocated once (`connection/reservation.rs`). A request is charged by its declared length. A connection waits for room, and evicted buffers count until they are freed. Of the 192 requests of 50 MiB, 171 were then answered, and 4 before.

The wait ends after 2 s. Requests of many arguments, transactions and pipelines can each hold a part and wait for the rest, and a longer wait would meet redis-py's timeout, which resends. A read drops its reply while it waits, because one under 1 MiB would be in no budget.

The budgets alone do not protect a node whose resident memory is far above its data. With `--max-memory 750mb` the test was still killed. So reads and large requests must also fit the process's free memory.

**Cost.** On a small node, each large buffer takes its page faults again. Concurrent reads of large values get `OOM` at half of their former size. A request that does not fit is refused after 2 s, not at once. Dozens of concurrent requests of tens of MiB in small arguments still mostly get `OOM`. `HLEN` and `HEXISTS` get it too if a hash has more fields than the budget has units of 128 bytes.

**Tests.** `crates/memory/tests/releasing_allocator.rs`, and `charge_the_replies_of_a_transaction_that_writes` in `crates/store/src/tests/memory_limits.rs`. `refuse_to_decode_a_wide_hash_that_does_not_fit_the_process` beside it, and `test_charge_the_decoded_fields_of_a_wide_hash`. The charges for copies show only under concurrency, and have no test of their own. `tests/storage/test_client_peaks.py` mixes the kinds, and fails without either part of the last fix. `test_refuse_reply_that_repeats_large_field` expected a disconnection, and now expects `OOM` on an open connection.

## Many arguments and small buffers

A wider load had 24 kinds of request. None alone killed the node, but 48 clients still did with four of them: `HMGET` of a million fields, searches with 40 MB of hits, and transactions of 99,000 deletes or 500 reads.

| Gap | Fix |
|---|---|
| Parsing takes 64 bytes for each argument, of which 16 were charged before it | The declared count of arguments is part of the reservation |
| Buffers under 256 KiB were compared with the budget only | A connection that grows by 1 MiB is evicted if the process has under a quarter of its spare memory left |
| Freed blocks under 2 MiB kept their pages for a second | The allocator's purge delay is 0 while the process is short of memory: from half of 1 GiB, or 7/8 of 4 GiB and more |

| Load, one run each | Before | Peak after, MiB |
|---|---|---|
| The four kinds | killed | 909 |
| All kinds | 975 | 959 |
| The four kinds, with `--max-memory 750mb` | killed | 996 |
| All kinds, with it | killed | 1,031, with the program's file pages |

The three fixes were measured only together.

**Cost.** A purge delay of 0 [slowed a load by 12%](../resident-memory.md). Requests of a million arguments take turns on a small node.

**Tests.** `test_charge_the_arguments_of_a_request_before_they_are_parsed` and `test_evict_a_transaction_that_fits_the_budget_but_not_the_process`. The purge delay has none.
