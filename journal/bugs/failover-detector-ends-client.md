# A failover ends ioredis 5 and iovalkey with `failoverDetector`

Found by an independent check: clients and connectors. 0.2.0 to 0.4.0 have it.

**How it showed.** With `failoverDetector: true`, which is not the default, both clients had the status `end` after the primary was killed, in 3 of 3 runs. ioredis 6 resumed, and so did all three against Redis Sentinel.

**Cause.** A race in the client: `+switch-master` cancels a discovery that is in progress, and nothing starts another. A node names no primary during an election, so the client is always in its discovery when the event arrives. Redis Sentinel names the old primary until the switch.

**Options, rejected by reasoning and not built.**

- Naming the old primary during an election. Clients with default settings would then connect to a paused primary and wait without a timeout, and a node in a minority would keep them from asking the next one. That is [bug 63](63-clients-stay-on-former-primary.md) again.
- Publishing the event after the client's longest retry interval, 1 s. That doubles the failover time of every client that relies on the event.

**Fix.** The second option, only for a subscriber that can be such a detector: it subscribes to nothing but `+switch-master`, and has no library name or that of ioredis. iovalkey sends none.

**Cost.** Such a client leaves a paused primary 1.5 s later.

**The same kind.** By its source, Lettuce connects to a Sentinel that was down at its start only after `+sentinel`, or `-sdown` for a Sentinel. Nodes now publish both. Lettuce itself was not run. `tests/clients/test_lettuce_messages.py` subscribes to the channels of its `SentinelTopologyRefresh` (b81790e1b), and applies its filters to the events of real nodes.

**Open.** An independent tester (a model) of the clients showed two more effects of the option at a planned failover. The detector closes the client's connection itself, also between `WATCH` and `EXEC`, so the transaction commits without its watch. And a drain that closes a connection 1.5 s late lets the delayed event interrupt a discovery again. Withholding the event while the former primary runs would avoid both. But an application that subscribes to `+switch-master` through ioredis sends the same command, and so does the pool of Jedis, which moves only on that event. So the manual advises against the option again. `test_keep_the_watch_of_ioredis_with_the_failover_detector` is expected to fail.

**Tests.** `test_follow_a_failover_with_the_failover_detector` in `tests/clients/test_node_clients.py`, and `crates/server/src/sentinel/events.rs`.
