# A node that stopped failed the routed reads that were over 3 s old

**Found by** an independent tester (a model) of the clients.

**How it showed.** In 3 of about 35 signals, `SIGTERM` to one of four replicas failed up to 461 queued aggregations with `LOADINGDATA the node is shutting down`, beside serving nodes.

**Cause.** A router looks for a node for 3 s, and counted the time for which a healthy node had queued the read. The first refusal after that was final. So was the first node that lacked the position after a lost attempt, and the refusal of a node whose disk hung.

**Fix.** A lost attempt, or a node that has stopped serving, leaves the read at least 1 s to find another, up to eight times. Starting the 3 s again was rejected: a read that no node serves would then outlast the 5 s timeout of redis-py.

**Result.** No failure in 15 signals. A read that had waited 4 s on a hung disk failed when a second node began to serve, and now moves to it.

**Cost.** A read that all nodes refuse fails up to about 1 s later.

**Tests.** `reroute_an_old_read_whose_nodes_stop_in_turn` and `end_below_the_timeout_of_clients_if_all_nodes_refuse` in `crates/forwarding/src/reads/retry.rs`.
