# A connected majority had no primary while one of it needed a snapshot (open)

**Found by** an independent tester (a model) of the core, in a history under faults. 0.4.0 has it too. No write is lost.

**How it showed.** One of three voters was paused while the primary purged its next entry. The other follower was killed, and the first continued. Both reported `voter_state:voting`, and accepted no write for 45 s.
With a `--log-retention` that kept the entry, writes resumed.

**Cause.** A follower fetches a snapshot only once it knows a primary (`cluster/src/stream/follower.rs`). A leader becomes primary only with a quorum that can store its entries, and that needs this follower.
The logs show the former primary elected again and again, and a follower again within milliseconds. A primary keeps extra log only for a lagging node that still reports to it.

**Not fixed.** The follower would have to sync from a node that is not the primary, whose history no quorum has confirmed. That changes the rules for voters and for syncs, and was not tried.
Keeping the log for a silent voter without a limit would fill the primary's disk.

**What ends it.** A start of the third voter, or `FAILOVER FORCE` on the former primary. Each kept all keys in one run. The lagging voter refuses a force, and names the other node.
`detail` names the missing voter and the force, but not the purge.

**Test.** `test_resume_writes_with_a_voter_that_fell_behind_the_log` in `tests/known_issues/test_lagging_majority.py` is expected to fail.
