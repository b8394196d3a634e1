# With an invalid `log/status`, `FAILOVER FORCE` called an intact copy damaged

**Found by** an independent check of storage, in
[the fix that verifies before a force](02-forced-primary-without-checkpoint.md).

**How it showed.** The last voter in disk mode had a flipped bit in `log/status`. It could not be promoted.

**Cause.** The store was verified at the stored commit index, which was lost. The vector file was newer.

**Fix.** An invalid status stays invalid until the next entry is written, so a restart does not hide the
loss. In that state the command commits the whole log before it verifies, once it has found no primary
and no quorum. Inferring commits from the records' parent hashes was rejected: it leaves the last record
open, and that one alone can fail the verification.

**Cost.** If such a command is then refused, the node may count an uncommitted entry as committed. Where
the cluster has replaced that entry, the node reports a divergence, and its directory must be emptied.
A second reading found no way for it to serve that entry. Avoiding the cost needs a store that applies uncommitted
entries and is dropped at a refusal, which was not built.

That cost was later reproduced in two ways. With a damaged log entry, the check of the log's tail came after the commit, and so checked nothing. It now comes first.
A damaged vector file shows only in the verification. The voter now lowers its commit index again when it drops that store, which has never served, and takes its history from the checkpoint.
The cost remains only if the verification passes and a primary returns before the command's second survey.

**Tests.** `test_force_a_voter_whose_log_status_is_invalid` and `test_commit_no_entry_in_a_force_that_damage_prevents` in `tests/storage/test_only_copy.py`.
