# An applied transaction got `OOM`

**Found by** an independent tester (a model): the router. The documents had listed it as a limit.

**How it showed.** Through a router with 16 MB of client memory, redis-py raised `OutOfMemoryError` for a transaction whose `HINCRBY` was applied.

**Cause.** The primary compared the replies with the router's limit after the commit. Every shortage after a commit became `OOM`, which means that nothing was applied.

**Fix.** The primary appends a check of that limit to a routed transaction that reads, so the planner refuses it whole. Other clients can still take the memory between the plan and the reply. The replies that are dropped then get `TIMEOUT`, with a text that says that the writes were applied.

**Cost.** Such a transaction is refused where its writes used to apply.

**Tests.** `test_charge_large_replies_to_the_budgets_of_router_and_node` in `tests/routing/test_router.py`, and `test_acknowledge_transactions_whose_small_replies_find_no_room` in `tests/server/test_owed_replies.py`.
