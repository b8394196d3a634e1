# A `remote` replica cannot sync after `FT.DROPINDEX`

Found by an independent check: recorded histories, sync and holders.

**How it showed.** With 20,000 vectors of 1,536 dimensions in a dropped index, a replica that used 6 MB needed 116 MB after a restart, and refused every sync at `--max-memory 80mb`.

**Cause.** `Manifest::defers_vectors` defers only the vectors of a table that has codes. A dropped table has no graph, so the first stage has all its vectors.

**Fix.** No search reads a dropped table, so the first stage defers its vectors too. The manifest says so with an empty section of codes, from which both ends derive the same chunks.

**Cost.** Until its second stage ends, any new replica asks a holder for those vectors.

**Test.** `test_sync_without_the_vectors_of_a_dropped_index` in `tests/test_remote_storage.py`.
