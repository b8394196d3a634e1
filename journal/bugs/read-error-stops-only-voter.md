# A transient read error stopped the only voter until a restart

**Found by** an independent check of the operator's tools.

**How it showed.** Reads failed with `EIO` for 3 s on a lone primary in disk mode. It answered `LOADING` for good, and the manual's advice
for that state, to restore a backup, would have dropped writes that a restart brings back.

**Cause.** The one reload met the same error, and every error counted as damage.

**Fix.** The only voter repeats the load every 2 s if the system failed a read of its checkpoint, its log or its vectors. Wrong or missing bytes
still end it. A node with a complete log replays that instead.

An unreadable manifest no longer ends a start; it counts as a damaged one.

Voters and replicas had [two related bugs](read-errors-stop-several-nodes.md).

**Cost.** None.

**Test.** `test_serve_again_once_reads_succeed` in `tests/storage/test_vector_file_faults.py`.
