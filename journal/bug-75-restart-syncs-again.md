# A restart at `local_vector_percent:100` synced again

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A replica got `SIGTERM` as soon as it had all vectors, and fetched everything again.

**Cause.** The shutdown cancelled its first checkpoint, which yields to clients.

**Fix.** A shutdown finishes the first checkpoint at full speed, for up to 8 s. Reporting 99 percent until
the checkpoint exists was rejected: other nodes choose holders and donors by that figure.

**Not covered.** A kill, or a checkpoint that needs over 8 s more, still means a new sync. `SAVE` waits
for it. Reporting 99 percent to operators only was rejected too: they choose the node for `FAILOVER FORCE` by that figure, and
would pass over the one with the most writes. That trades a repeated sync for lost data. A real fix needs a sync that writes its
chunks to the disk as they arrive. `detail` now says when the first checkpoint has failed.

**Cost.** Such a shutdown takes up to 8 s longer.

**Test.** `test_resume_after_a_clean_stop_during_the_first_checkpoint` in `tests/storage/test_only_copy.py`.
