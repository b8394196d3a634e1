# Stalled uploads refused other clients' large requests for good

**Found by** an independent check, as a lead from the code.

**How it showed.** With a client budget of 128 MiB, four clients each began a request of 28 MiB and paused. Every request of 30 MiB then got
`OOM` for as long as they stayed connected. A `MULTI` of that size without its `EXEC` did the same.

**Cause.** A reservation evicted only clients that held more than it needed, and nothing else ends a request that is incomplete.

**Fix.** A reservation that has timed out first evicts clients that have sent nothing for 2 s inside a large request or transaction, the longest pause
first. If the process lacks memory, and not the budget, it evicts all of them. Without a shortage a client may still pause for any time.

**Cost.** Such a client gets `OOM` for its request, in place of the one that came later.

**Test.** `test_evict_stalled_uploads_for_a_larger_request` in `tests/server/test_limits.py`.
