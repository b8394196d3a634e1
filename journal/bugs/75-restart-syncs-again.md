# A restart at `local_vector_percent:100` synced again

**Found by** an independent check of the operator's tools.

**How it showed.** A replica got `SIGTERM` as soon as it had all vectors, and fetched everything again.

**Cause.** The node reported 100 before it had a checkpoint, and the shutdown cancelled that checkpoint, which yields to clients.

**Fix.** A shutdown finishes the first checkpoint at full speed, for up to 8 s. For a kill, `INFO`, `/metrics` and `vecgraft status` report
99 percent until the checkpoint exists. That does not make the node durable any sooner: it stops announcing the end of the sync too early.

Reporting 99 was rejected twice before, and the fix keeps both objections. Other nodes choose holders and donors by the figure, so they still get
the true one. Operators choose the node for `FAILOVER FORCE` by it, and would pass over the one with the most writes, so a node reports
100 at once when it has no primary. It also does when the checkpoint has failed, and `detail` then says that a restart would sync again.

**Not covered.** A kill at 99 percent means a new sync, and so does one at 100 in those two cases. Avoiding that needs a sync that writes its chunks to the
disk as they arrive.

**Cost.** Such a shutdown takes up to 8 s longer. The figure reaches 100 later by the time of one paced checkpoint, and so does the `all_vectors_seconds` of
the benchmarks.

**Tests.** `test_resume_after_a_clean_stop_during_the_first_checkpoint` and `test_resume_after_a_kill_as_soon_as_all_vectors_have_arrived` in
`tests/storage/test_only_copy.py`.
