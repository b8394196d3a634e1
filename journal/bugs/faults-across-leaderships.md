# Six faults at a change of the primary or the history

**Found by** an independent check. Most had one cause: a rule used what one node or one router had seen, and forgot that
another primary had written meanwhile.

| Fault | Fix | Test |
|---|---|---|
| A closed client's late write overwrote its later one, which another primary had acknowledged. Only routers knew of that case. | The start of a leadership counts as a write of unknown keys. The accept queue is marked before the first record, or the first `nc -N` after each start would be refused. | `tests/failover/test_late_writes.py` |
| `WITHPOSITION MIN` of a write that a force had lost returned the old value. The first 2^20 positions were exempt, so that clients could go on. | Every position between the forced node's last and the new history's first is an error, also after `DISCARD`. | `test_refuse_a_read_at_a_position_that_the_force_has_skipped` |
| A routed connection read nil for its own write once the router had moved to a sibling history. | The node checks the connection's position too. One read fails, since a pooled connection must not fail for ever. Checking only after a jump of 2^20 missed siblings that start within a second. | `test_fail_one_routed_read_after_a_force_has_lost_the_write_of_its_connection` |
| A router used an old disk that lacked only writes since the last report. | The router counts the positions that it has relayed. | `refuse_an_old_disk_that_lacks_only_a_relayed_write` |
| A primary whose wall clock was 2 h ahead dropped all tombstones, and a resend recreated a deleted key. | Tombstones have expiry generations of their own, on the cluster's clock. | `test_keep_a_tombstone_on_a_primary_whose_clock_is_ahead` |
| Routed writes hung if the round trip rose above 1.3 s after the link had opened. | The link ends when the longest validity does not suffice, and the next one measures the round trip. | `end_a_link_whose_decisions_keep_expiring` |

**Not built.**

- A router that never leaves a sibling without `DISCARD`. If its history's only node is lost for good, the operator's second force would
  leave it without a primary.
- The cluster's clock for the expiry of all keys. `EXPIREAT` names a wall-clock time, and a corrected clock must take effect.
- Holding back other writers of a key while a router's confirmation is in transit. It would serialize all routers on popular keys, and
  a close that the network delays on its way to the router has the same effect anyway.
