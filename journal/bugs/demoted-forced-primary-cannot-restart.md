# A first primary that was demoted, forced and demoted again refused to start

**Found by** the random simulation, once it drew simultaneous forces.

**How it showed.** A lone primary followed a forced replica, was forced itself, and followed again, all in one process. With unchanged flags it then exited: "belongs to a read replica".

**Cause.** The force of a read replica clears the flags in its state. The next demotion kept them cleared, so the same flags looked like a request to become a lone primary.

**Fix** (`context.rs`). The state of a read replica always has the flags of the running process.

**Cost.** None.

**Test.** `restart_a_first_primary_that_was_demoted_forced_and_demoted_again`.
