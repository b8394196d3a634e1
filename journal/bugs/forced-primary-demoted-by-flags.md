# A forced primary became a read replica of nobody at its next restart

**Found by** an independent check (operator).

**How it showed.** A voter was removed, and its flags were changed to `--replica-of` without a restart. Later it got `FAILOVER FORCE`. After
the next restart the cluster had no primary. No write was lost.

**Cause.** New flags on a lone primary ask for its demotion. They were compared with those of the last start, which predated the removal.

**Fix.** A read replica that is forced forgets its stored `--voters`, and so restarts like any promoted replica. A voter or a fenced node that
is forced keeps them: there a later `--replica-of` is deliberate.

**Cost.** None.

**Test.** `test_stay_the_primary_with_flags_that_were_updated_before_the_force` in `tests/failover/test_stale_flags.py`.
