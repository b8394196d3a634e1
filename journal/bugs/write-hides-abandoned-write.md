# A routed write hid that an earlier one was abandoned

**Found by** two independent testers (models): histories under faults, and the router.

**How it showed.** After a force, a connection that wrote again before it read got nil for its own abandoned write, and no `ERR`.

**Cause.** Only the node checked the connection's position, which the later write had replaced by one of the forced history.

**Fix.** The view lists the positions of each history that it leaves. A connection compares its position with the new entries before it records another, and keeps the error for its next read. `WAIT` replies 0 meanwhile.

**Cost.** Two uncontended locks for each batch of reads, and one for each reply.

**Tests.** `test_report_an_abandoned_write_although_its_connection_has_written_again` in `tests/routing/test_router_faults.py`, and `crates/forwarding/src/writes/cluster_simulation`.
