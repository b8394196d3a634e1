# A reload beside the old store got the only voter killed

Found by an independent check: recovery and forced failovers.

**How it showed.** In a 1 GiB cgroup, a lone primary that found a damaged vector during `BACKUP` was killed while it reloaded its files. The fix of bug 40 had introduced that reload.

**Cause.** The backup still held the dropped store.

**Fix.** A reload waits up to 60 s until nothing holds the dropped store. The limit keeps one endless read from keeping the node down.

**Cost.** A reload can begin that much later.

**Test.** `tests/storage/test_reload_memory.py`.
