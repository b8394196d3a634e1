# After a second `FAILOVER FORCE` nobody contacted the first primary

**Found by** an independent check (storage).

**How it showed.** A lone primary was killed and a replica forced; that was killed and its replica forced. The first primary
then restarted, and both acknowledged writes.

**Cause.** Only voters inherited the list of superseded voters, with their verdict.

**Fix.** A read replica that follows a forced history adds the voters that it knew before to its own list. One that joined
later copies the primary's list, every 5 s until that is empty.

**Not covered.** A replica that joined after the first force, and loses its primary within the 0.3 s before its first copy.

**Test.** `demote_the_first_primary_after_a_second_forced_failover` in `simulation/formation_scenarios.rs`.
