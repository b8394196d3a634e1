# A new primary listed no replicas

**Found by** an independent check that tested the stock clients.

**How it showed.** For up to 100 ms after a failover, the new primary gave an empty `SENTINEL REPLICAS`. A node-redis client that asked
then, and subscribed after the `+slave` events, failed every read until the next event.

**Cause.** A primary listed only the nodes that had reported to it, and ignored the list that it had held as a follower.

**Fix.** It also lists each node of that list until the node reports, or its status is 3 s old, as a follower would.

**Test.** `list_a_known_node_as_inherited_until_it_reports_or_expires` in `cluster/src/topology/directory.rs`.
