# Import waited a minute for a paused follower

Found by an independent check: clients and connectors.

**How it showed.** With a paused follower first in `--address`, import reported after 61 s that there was no primary.

**Cause.** Discovery asked for the primary's address with the 60 s timeout of control commands, which used up its own 10 s.

**Fix.** It uses the 1 s timeout of its other probes.

**Cost.** None.

**Test.** `test_find_the_primary_beside_a_paused_follower`.
