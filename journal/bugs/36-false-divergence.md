# Bug 36: a healthy failover was reported as a lost history

**Found by** an independent check that checked histories of requests.

**How it showed.** After a plain `FAILOVER`, followers logged that the primary's history lacked their writes, and advised
`FAILOVER FORCE` or an empty data directory.

**Cause.** A follower compared its lineage with the one that the primary had applied. It can apply the record of a new
leadership before the primary does. A deposed primary that has not noticed yet gives the same picture.

**Fix.** For the first poll on a connection, the primary has a quorum confirm its commit index, waits until it has applied
that index, and only then copies its history. Only such a reply can be the ground for that advice. After any other, the
node reconnects (`cluster/src/topology/server.rs`).

**Test.** `tests/test_deposed_primary_history.py`.
