# A replica gave up its last writes for a primary with an old disk

**Found** from a lead of an independent check.

**How it showed.** A replica crashed, and its lone primary returned with a disk that lacked the last writes. The replica had them
in its log, and so held the only copy. It truncated them and followed.

**Cause.** `log/status` holds only a lower bound of the commit index. The entries after it passed for uncommitted ones, which a
former voter can have and must give up.

**Fix.** The stream carries only committed entries. `consensus.state` says whether the log has no others: from the moment at which a
read replica's commit index reaches the end of its log, until the node becomes a voter. A start then commits the whole log, and the
existing comparison of histories keeps the data.

Rejected: judging by the membership in each entry. A voter that joins receives uncommitted entries that do not name it yet.
An fsync of the status for each batch would slow every replica down.

**Cost.** None: the state is written anyway when a role changes.

**Test.** `tests/failover/test_last_copy.py`. A scenario in `simulation/formation_scenarios.rs` checks that a removed voter does not
commit its own last entries. It was added because 128 random seeds missed that defect when it was planted.
