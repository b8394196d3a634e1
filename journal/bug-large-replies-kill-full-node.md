# Large requests and replies got a full node of 1 GiB killed

Found while checking the known issue on memory that no limit counts. An independent tester (a model) found the third and fourth causes. Partly fixed.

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

**Still open.** Requests alone add over 300 MiB, although their budget is 128. Probably the other clients read on while evicted ones still hold their buffers, and small blocks wait for the allocator's purge. Neither was confirmed.

**Cost.** On a small node, each large buffer takes its page faults again. Concurrent large reads get `OOM` at half of their former size. `HLEN` and `HEXISTS` get it too if a hash has more fields than the budget has units of 128 bytes.

**Tests.** `crates/memory/tests/releasing_allocator.rs`, and `charge_the_replies_of_a_transaction_that_writes` in `crates/store/src/tests/memory_limits.rs`. `refuse_to_decode_a_wide_hash_that_does_not_fit_the_process` beside it, and `test_charge_the_decoded_fields_of_a_wide_hash`. The charges for copies show only under concurrency, and have no test of their own. `tests/storage/test_client_peaks.py` is expected to fail.
