# `UPGRADE FINALIZE` passed although a voter had exited

**Found by** an independent tester (a model), on consensus.

**How it showed.** The primary was stopped for a rollback. Its successor finalized 0.3 s later, and the former release could no longer rejoin.

**Cause.** The command trusted the node list, in which a new primary inherits the last reports for 3 s.

**Fix** (`cluster/src/upgrade.rs`). It also opens a connection to each voter, whose handshake shows the version of the running process.

**Cost.** One handshake for each voter.

**Test.** `test_finalize_no_upgrade_by_the_last_report_of_a_voter`.
