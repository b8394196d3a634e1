# New replicas in disk mode add little capacity until they have all vectors

Found in a design review, and shown by an independent tester (a model), whose part was the traffic spike.

**How it showed.** With each node limited to 20,000 disk reads/s, two new replicas raised the searches/s by a factor of 1.35.

**Cause.** Every distance of a new replica was a read of its holder's disk, however often it had asked for that vector. The holder's own
searches took most of that disk, so the router sent it most searches.

**Fix.** A replica fetches and keeps the popular vectors of a holder on disk. A request that has waited 5 ms for the holder's disk reduces the holder's own
searches to one batch of reads at a time.

| 200,000 documents, 12 s, without a second stage; one run each | Searches/s, to those of one node | The holder's; each replica's |
|---|---|---|
| Before | 1.35 | |
| Keep a vector at its second request | 1.44 | 87; 34, 36 |
| And the holder's searches yield | 1.70 | 45; 66, 70 |
| **And keep the first 64 MiB at their first request** | **2.66** | 53; 114, 128 |

The last row keeps most of this small index. At 300M vectors only the repeated queries gain, and a query that is new still costs its holder
one read for each candidate. Only fine codes or the second stage remove that.

| Rejected, by calculation | Why |
|---|---|
| Keep every vector at its first request | A new query at 768 dimensions would move 300 to 540 KB, so a holder's 10 Gbit/s would carry under 4,000 of them, and no second stage |
| Keep the vectors of a holder in memory too | A distance costs that holder less than an installation costs the replica, whose search would also zero a huge page for each vector |
| New replicas as holders for the chunks that they have | The members of a swarm have nearly the same chunks at any time |

**The holder's own share.** One batch against all late requests left the holder's searches half of its disk with two `holder` threads, and by calculation a fifth with eight.
They now have one batch for each eight late requests that run. One for each three was tried: the holder then took two thirds, and the ratio above fell from 2.2 to 1.9. No holder with over two such threads was measured.

**Cost.** 2 MiB for the table of recent requests, and a second round trip for a search that has both popular and other candidates. A kept vector arrives again with its chunk.

**Tests.** `test_keep_the_popular_vectors_of_a_holder_on_disk` in `tests/test_holders.py`; `crates/holder/src/recent_requests.rs`; `crates/disk/src/read_priority.rs`.
`test_search_on_a_new_replica_without_the_disk_of_its_holder` is the expected failure for new queries.
