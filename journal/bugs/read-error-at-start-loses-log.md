# Transient read errors at a start lost acknowledged writes

**Found by** an independent check of recovery. 5be1392 introduced it, so no release has it.

**How it showed.** Reads failed with EIO for 6 to 20 s while a node started. No byte was damaged.

1. The only voter with a usable copy gave up its log. Beside a syncing voter, or one with a damaged checkpoint, no node served again. Beside one
   lagging and one old disk, the cluster resumed without 50 of 100 writes.
2. A forced or shrunk lone primary with unchanged flags deleted its log.
3. A replica deleted the only copy of later writes, and followed a primary with an old disk.

**Cause.** To survive [an unreadable sector](read-errors-stop-several-nodes.md), a starting node moved its log aside after 3 s, if a primary led
or all other voters had logs. Neither proves that they hold what the unreadable log holds. With the state unreadable too, the node took its role
from its flags. It then could not read the new, empty log either, and moved that over `log.damaged/`, which deleted the real one.

**Fix.** That part of 5be1392 is undone: a node that cannot read its log or state at a start exits and changes no file. An unreadable committed
entry no longer counts as purged. A log with wrong bytes is still moved aside, now to a name that is unused.

**Rejected.** Requiring a primary with a store, and a readable log or state. By the code that fixes the first two cases but not the third: a node
cannot compare a log that it cannot read.

**Cost.** An operator must again empty the directory of a node with a permanently unreadable log or state.

**Test.** `test_keep_the_files_of_a_voter_whose_reads_fail_at_its_start` in `tests/storage/test_unreadable_files.py`.
