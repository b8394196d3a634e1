# A bulk load starved all routed writes

**Found by** two independent testers (models): the router, and histories under faults.

**How it showed.** Beside six clients that sent transactions of 3,000 vectors, no routed write succeeded for minutes.

**Cause.** The primary waited for capacity in its write queue after the confirmations had arrived, and they had expired by then.

**Fix.** A confirmation that arrives while its [keys are reserved](../key-reservations.md) holds however long its write waits. The timeout for a primary also counts from the router's last applied write, so a long queue does not fail at a planned failover.

**Cost.** Later writes of those keys wait with it.

**Tests.** `keep_a_confirmed_write_ahead_of_later_ones_while_the_write_queue_is_full` in `crates/forwarding/src/writes/server_tests.rs`.
