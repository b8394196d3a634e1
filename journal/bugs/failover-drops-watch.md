# A planned failover made clients commit a transaction without its `WATCH`

**Found by** an independent tester (a model): clients and connectors.

**How it showed.** node-redis lost 9 of 139 guarded increments in 12 failovers. ioredis overwrote another client's write without an error.

**Cause.** A guarded `EXEC` on the former primary got `READONLY`, after which node-redis resends only the transaction. And the demotion closed connections between `WATCH` and `EXEC`; ioredis reconnects and forgets the watch.

**Fix.** A drain waits for the end of a watch, for 10 s or, at a shutdown, 3 s. A refused guarded `EXEC` gets nil if its `WATCH` ran on the primary, and otherwise `NOREPLICAS`, because nil would make a client of a replica repeat it for ever. The connection then closes.

**No fix exists for a crash.** Take two runs. In one, ioredis watches a key on a primary that then crashes, and sends `MULTI … EXEC` on a new connection. In the other, it reads the key without `WATCH`, and does the same. The new connection carries the same bytes in both, with no identity of the old one, and the second must commit. To tell them apart, every `WATCH` would have to be replicated, and the successor would have to abort any unguarded transaction of any client on those keys; yet the transaction need not name a watched key, so it would have to abort all. Through a router the client's connection survives the crash, and `EXEC` replies nil. `test_keep_the_watch_of_ioredis_through_a_crash` in `tests/clients/test_node_clients.py` shows both.

**Cost.** A replica refuses a guarded `EXEC` with `NOREPLICAS` and a close, in place of `READONLY`.

**Tests.** `test_abort_a_watched_transaction_on_its_connection_after_a_failover` in `tests/server/test_pipeline_safety.py`, and `drain_a_connection_only_after_its_watch` in `crates/server/src/connection/machine/tests/timeouts.rs`.
