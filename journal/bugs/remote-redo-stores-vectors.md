# A `remote` replica stores the vectors that it redoes

Found by an independent check: recorded histories, sync and holders.

**How it showed.** An index got 40,000 vectors of 1,536 dimensions during a replica's first stage. That replica used 266 MB, and one that ran throughout 32 MB.

**Cause.** Only `Table::write_vectors` calls `stop_storing`, and `redo_table` does not use it.

**Fix.** `prepare_slots`, which `apply` and `redo` share, makes the decision. While a remote table waits for codes, each record that inserts into it begins a new run of the redo, so a redo stores the same vectors as `apply`.

**Cost.** A `remote` replica redoes the first few thousand vectors of an index one record at a time.

**Test.** `test_redo_without_storing_vectors_that_have_codes` in `tests/test_remote_storage.py`.
