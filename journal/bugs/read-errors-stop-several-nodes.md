# Read errors stopped all voters until a restart, or one node at every start

**Found by** an independent check of storage.

**How it showed.**

1. Reads failed for a few seconds on all voters in disk mode. They stayed `syncing`, with intact files, until they were restarted.
2. A replica or voter with one unreadable sector in its log, `log/status` or `consensus.state` exited at each start.

**Cause.** Both treated a read error as certain. The first took it for damage and waited for a donor, of which none was left. The second
took it for transient and left the retry to the operator. A node cannot tell which it is.

**Fix of the first.** Repeat the read, and give up the files only when it keeps failing while other nodes have the data.

- A running node drops its store and reloads its files every 2 s. It stays in its Raft group meanwhile, as during a start. It asks for a
  snapshot only if a reload fails 2 s or more after the first failure, while a confirmed primary is reachable. The last primary never sees
  another one, so at least one node keeps its files.

A reload differs from a start in three ways, each of which needed a change. The commit index that a primary confirmed "after the start" can
be older than the vector files, so the redo now runs at least through the commit index at the drop. A snapshot can be promised while the
reload runs, and then cancels it. The follower used to take every dropped store for a reason to sync.

**Rejected.** Treating the error as damage at once: after a short outage of shared storage, all voters would set their intact logs aside.
Returning from the wait for a snapshot to a reload: the node would have to withdraw its request to follow, in the middle of formations.

**Fix of the second.** A first one [lost acknowledged writes](read-error-at-start-loses-log.md), and was undone. The present one needs a proof that the file is redundant (`damaged_log.rs`).
The node moves it aside only if a primary whose history continues the node's checkpoint is confirmed by a quorum, and either has other voters or has kept running since that checkpoint.
The node runs no consensus yet, so it is no part of that quorum. Without such a primary it still exits and changes no file; that includes one of two voters, and a restart of all.

**Cost.** A node with a permanent read error begins its sync 2 to 4 s later.

**What remains besides.** Nodes that already wait for a snapshot need a restart to use their own files again, if the last primary's disk
fails for good just then.

Two later checks on real processes lost no write, and all voters returned: 12 seeds of shared read errors with a restart of the primary before, during or after
their end, and 6 seeds of 60 s in which each voter's errors came and went between kills.

**Tests.** `tests/storage/test_unreadable_files.py`, with an expected failure for a restart of all, and two in `crates/lifecycle/src/tests.rs`.
