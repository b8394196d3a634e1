# A resumed import skipped rows that the cluster no longer had

Found by an independent tester (a model), whose part was the operator's tools.

**How it showed.** After `FLUSHALL` and the import of an older file with the same keys, the resumed import skipped 137,000 rows and reported them as imported.

**Cause.** It took the existence of the last written key as proof of all earlier rows.

**Fix.** It reads the rows before the checkpoint back, and skips only the leading batches whose values and expiry times the cluster holds. A count of flushes would have been cheaper, but misses deletes, expiry and overwrites.

**Cost.** Resuming reads the skipped rows once. If a key has several rows, or another client has changed one, it continues at that batch.

**Test.** The case `values` of `test_begin_again_after_a_change`.
