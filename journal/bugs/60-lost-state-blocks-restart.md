# Bug 60: one damaged or missing state kept all voters down

**Found by** two independent checks (consensus and history).

**How it showed.** After a restart of all, the voter with the latest log had lost `consensus.state`. It became a read replica,
or waited for the voters of its first flags, and the others waited for it.

**Cause.** As for [bug 7](07-backup-in-used-directory.md): the node fell back to its flags.

**Fix.** A node that its last entry names as one of several voters is a voter, with that entry's membership. If it was
removed meanwhile, the primary tells it so. A node that is alone in its log and has `--replica-of` stays a read replica:
it may be a demoted primary, and no other voter would contradict it.

**Test.** `restart_with_the_latest_log_on_an_added_voter_without_its_state` in `simulation/formation_scenarios.rs`. The random
faults also remove state files and logs now.
