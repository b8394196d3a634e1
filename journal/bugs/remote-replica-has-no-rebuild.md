# A `remote` replica whose synced graph was unusable fetched snapshots without end

Known from the documents, and shown by an independent tester (a model) of the sync.

**How it showed.** With `--vector-storage remote --failpoints renumber` the replica never served.

**Cause.** A rebuild and an adoption both read every vector. A remote store has none, so its only remedy was another sync, which meets the same persistent fault.

**Fix.** After two such stores in a row, the next sync uses disk mode in the node's temporary directory. That store takes the path of any other: it fetches the links, or rebuilds them.
One rejection is not enough, because a primary that rebuilds during a sync causes one. Rebuilding through holders was rejected: each insert would take several round trips, and load the nodes that serve.

**Cost.** Such a node needs disk space for the vectors until its next sync or restart. Without it, it does not serve, as before.

**Test.** `test_rebuild_from_vectors_on_disk_if_each_synced_graph_is_unusable` in `tests/test_remote_storage.py`.
