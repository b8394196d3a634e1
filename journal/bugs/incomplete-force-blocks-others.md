# A node that restarted during its force blocked every other force

**Found by** an independent tester (a model), on consensus, as a lead. The simulation reproduced it.

**How it showed.** A voter was killed after its force had become [irrevocable](force-applies-uncommitted-writes.md), and then waited for a lost voter of its flag. A force on another voter was refused for ever, also with `DISCARD`, because the first "is executing FAILOVER FORCE".

**Cause.** One flag meant both that the history lacks its first record, and that a force is under way. The waiting node also refused all probes and announcements.

**Fix** (`Context::is_force_running`). A force of an earlier process counts as running only once its group has formed. Until then the node answers like any restarted lone primary, and drops the force if it yields to another history.

**Cost.** None.

**Test.** `force_another_voter_beside_one_that_waits_with_an_incomplete_force`.
