# Bug 63: clients stayed on a former primary

Found by an independent check: clients and connectors.

**How it showed.** Sentinel clients of a primary that was cut off never asked again. A connection that had been silent before a failover got `READONLY` for good.

**Cause.** A node counted as demoted only once it knew its successor, which a node that is cut off never does. Connections were ordered by an id that they got with their first byte.

**Fix.** A node also counts as demoted 1 s after it stopped being the primary. Connections are ordered by the time of their `accept`.

**Cost.** A primary that regains its quorum after over 1 s has closed the connections that checked its role.

**Test.** `test_close_sentinel_connections_of_primary_that_is_cut_off` and `test_close_connection_that_was_silent_before_the_failover` in `tests/server/test_pipeline_safety.py`.
