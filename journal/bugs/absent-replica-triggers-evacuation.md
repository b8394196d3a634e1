# An absent replica lets a dropped index's vectors move into memory

Found by an independent check: recorded histories, sync and holders.

**How it showed.** After `FT.DROPINDEX` and deletes of 55% of 40,000 documents, a `disk` replica used 2.4 MB. After a restart of 5 s the data needed 94 MB, and it never served again at `--max-memory 48mb`.

**Cause.** `compute_peer_limits` takes `max_evacuated_bytes` only from nodes that serve at that moment, and the registry drops a node after 1 s. The deferred evacuation then starts.

**Rejected.** The primary could remember each address's last limit, or store it in the catalog. Neither covers a replica that starts after the evacuation.

**Fix.** The vectors move to a new, dense table without an index, which each node stores in its own mode. Only a remainder of at most 32 KiB moves into the documents. The primary needs no limit from other nodes, so `max_evacuated_bytes` is gone. A record that creates a table is not written in slices, because its labels need that table.

**Cost.** A primary in memory mode now evacuates even if `disk` or `remote` replicas serve, which streams less than half of the table once more. The new table counts as a `VECTOR` field.

**Tests.** `crates/store/src/tests/evacuation.rs`, and `test_keep_evacuated_vectors_out_of_the_memory_of_an_absent_replica` in `tests/test_remote_storage.py`.
