# A `remote` replica cannot sync after `FT.DROPINDEX`

Open. Found by an independent tester (a model): recorded histories, sync and holders.

**How it showed.** With 20,000 vectors of 1,536 dimensions in a dropped index, a replica that used 6 MB needed 116 MB after a restart, and refused every sync at `--max-memory 80mb`.

**Cause.** `Manifest::defers_vectors` defers only the vectors of a table that has codes. A dropped table has no graph, so the first stage has all its vectors.

**No fix yet.** No search reads a dropped table, so `defers_vectors` could hold for it too. Both ends of a transfer derive the chunks from that function, so they must agree on it.

**Test.** `test_sync_without_the_vectors_of_a_dropped_index` in `tests/known_issues/test_replica_vector_memory.py` is expected to fail.
