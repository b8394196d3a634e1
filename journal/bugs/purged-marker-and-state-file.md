# An append followed a purged entry, and the state file was overwritten in place

**Found by** reading the code.

## The marker of a purged entry

The host purges the log without asking Raft, so a replication stream that reads a purged entry gets a marker with the term `u64::MAX`, and its request fails locally.
But openraft builds the next pipelined request at once, with the marker as its `prev_log_id`. A follower takes that for a conflict and truncates its log there, although the entry is committed.

An assertion in the simulated network confirmed that such a request is sent: in 1 of 400 seeds. No run had shown a truncation, because the follower usually lacks the entry.

**Fix.** A request that follows the marker fails locally too. Returning an error from the read would end the whole session, and the purged entry's real term is not known after a restart. The assertion stays in the simulation.

## The state file on a full disk

After `ENOSPC` for the temporary file, `consensus.state` was rewritten in place. A crash then tore it, and a start recreates a damaged state without its promises. On a copy-on-write file system the
rewrite itself can fail midway.

**Fix.** The previous state's file is kept as `consensus.tmp`, and the next write goes into its blocks before the rename. If that fails too, the state is unchanged.
A reserve file that is deleted on `ENOSPC` was rejected, because the log can take the freed block first; `RENAME_EXCHANGE`, because NFS lacks it.

**Tests.** The unit tests in `raft_network.rs` and `storage.rs`; `tests/storage/test_full_disk.py`.
