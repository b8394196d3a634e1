# An absent replica lets a dropped index's vectors move into memory

Open. Found by an independent tester (a model): recorded histories, sync and holders.

**How it showed.** After `FT.DROPINDEX` and deletes of 55% of 40,000 documents, a `disk` replica used 2.4 MB. After a restart of 5 s the data needed 94 MB, and it never served again at `--max-memory 48mb`.

**Cause.** `compute_peer_limits` takes `max_evacuated_bytes` only from nodes that serve at that moment, and the registry drops a node after 1 s. The deferred evacuation then starts.

**No fix yet.** The primary could remember each address's last limit, but a failover or its own restart would lose that. A complete fix stores the limit in the catalog, which changes the stored format.

**Test.** `test_defer_evacuation_while_a_remote_replica_is_paused` in `tests/known_issues/test_replica_vector_memory.py` is expected to fail.
