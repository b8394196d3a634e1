# `SAVE` on a new replica confirmed a checkpoint that a restart could not load

Found by running `tests/failover/test_forced_order.py` in a loop: 1 of 50 runs.

**How it showed.** A replica synced from an idle primary, answered `SAVE` with `OK`, and was killed together with the primary. At its start it logged "the checkpoint needs the log entries 5..=5, but the log holds 5..=4", and had no data.

**Cause.** A sync resets the log so that the stream begins with the entry at the snapshot's cursor. If no write follows, the node serves before that entry arrives. A checkpoint made durable only the entries that the log had.

**Fix.** `SAVE` and `BACKUP` first wait until the log holds the applied entry, and answer `LOADING` after 5 s. The automatic first checkpoint does not wait: it becomes loadable when the entry arrives, and a kill before that is the known issue of a replica that syncs again.

**Cost.** The time that the stream takes to start.

**Test.** Only the test above, now and then. No failpoint delays the stream alone.
