# A `remote` replica stores the vectors that it redoes

Open. Found by an independent tester (a model): recorded histories, sync and holders.

**How it showed.** An index got 40,000 vectors of 1,536 dimensions during a replica's first stage. That replica used 266 MB, and one that ran throughout 32 MB.

**Cause.** Only `Table::write_vectors` calls `stop_storing`, and `redo_table` does not use it.

**No fix yet.** `redo_table` could call `stop_storing` before its parallel writes once the graph has codes. A run in which the codes first appear would still be stored whole, unless it ends there.

**Test.** `test_redo_without_storing_vectors_that_have_codes` in `tests/known_issues/test_replica_vector_memory.py` is expected to fail.
