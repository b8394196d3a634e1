# An outage of over 20 s discarded a first stage

Found by an independent tester (a model) of the core and the sync.

**How it showed.** A lone primary was killed at 70% of a replica's first stage, and started 25 s later. The replica began again, and received 1.74 times the bytes.

**Cause.** The stall timeout also ran while no node could have sent another snapshot either.

**Fix.** A first stage counts only the time in which a donor is listed. A fetch of links keeps the timeout, because a rebuild can replace it.

**Test.** `test_keep_the_loaded_chunks_while_the_only_donor_is_down` in `tests/test_sync_faults.py`.
