# A forced primary lost everything at a clean restart

**Found by** an independent check of consensus, and one of the operator's tools.

**How it showed.** A replica that had just synced got `FAILOVER FORCE`, acknowledged writes, and was
restarted. It had no checkpoint, and its log began at the snapshot. A replica without `--data-dir`
acknowledged writes into a temporary log.

**Cause.** The command checked only that a store with all vectors existed.

**Fix.** The command needs a data directory, and `may_vote`: a verified store that the node's own
files rebuild. It asks the host for that and waits outside the supervisor, for up to 60 s. Then it
probes the other nodes again. The write pipeline has the same condition, because a formation can
also elect a voter that has no checkpoint yet.

**The hard part** was a node that restarts without a primary. It stays in its redo, because vector
files are overwritten in place and could be newer than the stored commit index.

- Rejected: redo to the last log entry before the force. A refusal afterwards leaves uncommitted
  entries in the store and, in disk mode, in the vector file.
- Chosen: make the stored commit index cover the vector files. The barrier before each write to a
  vector file now fsyncs `log/status` too. The store can then be verified at the commit index, which
  is harmless whatever follows. The entries after it are only read, to check their frames.

**Cost.** One more fsync for each flush of a vector file. The command takes as long as a
verification and, right after a sync, an unpaced checkpoint. A replica without `--data-dir` can no
longer be promoted. [A lost `log/status`](force-fails-without-log-status.md) needs a rule of its own.

**Tests.** `tests/storage/test_only_copy.py`: the four tests of forcing. The simulation checks at each
acknowledgement that the primary is recoverable.
