# Idle threads keep pages whose blocks are all free

Found by CI, as an occasional failure of `test_return_the_heap_pages_of_scattered_documents_and_terms`. Fixed.

**How it showed.** After a delete of seven eighths of 277 MiB of tags, an idle node kept about 180 MiB resident in most runs, and 230 to 295 MiB in 15 of 72. Waiting changed nothing.

**Cause.** mimalloc abandons a full page, so that any thread can free it. But a thread that frees a block of a page that it filled owns that page again, by default without a limit (`mi_abandoned_page_try_reclaim`).
Frees by other threads are then only queued on the page, until the owner allocates. The threads of the applier's pool share the shards of a delete in any order, and then sleep. `mi_collect` on the purge thread does not reach their pages.

**Fix.** A thread takes back no page once it has over four of that block size (`mi_option_page_max_reclaim`, set in `vecgraft/src/main.rs`). The test's workload and limit, about 230 MiB, are unchanged.

| Setting | Resident MiB afterwards | Runs |
|---|---|---|
| No limit | 172 to 295 | 72 |
| 32 pages | 170 to 190 | 24 |
| **4 pages** | 159 to 178 | 96 |
| No reclaim on a free | 162 to 175 | 24 |
| A collection at every 100th slow allocation | 166 to 186 | 24 |

Without any reclaim, a thread would use atomic operations to free even its own recent blocks. More frequent collections bound nothing for a thread that sleeps.

**Test.** `return_the_pages_of_an_idle_thread_whose_blocks_another_frees` is deterministic: 6 of 128 MiB return without the fix.

**Cost.** None that could be measured. An 8-core node loaded 500,000 marketplace documents, and served 15 s of 10,000 writes/s and 15 s of 2,000 searches/s. In four alternating runs that took 306 to 343 s of CPU time before, and 276 to 338 s afterwards.
