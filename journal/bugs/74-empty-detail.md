# Bug 74: `detail` was empty while writes got `OOM`, and during a sync

Found by two independent checks: operator, and history checks.

**How it showed.** A primary at its memory limit or disk reserve, and a replica that received a snapshot, gave no `detail` in `INFO`.

**Cause.** Only the write pipeline knew why it refused. A sync's progress was taken as explanation enough.

**Fix.** The pipeline publishes the limit before each batch, and four times a second when idle. It also names a backfill that waits at a document that does not fit. A syncing node says "receiving a snapshot".

**Tests.** The last two in `tests/storage/test_node_memory.py`.
