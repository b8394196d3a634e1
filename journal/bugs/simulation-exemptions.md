# Seed 17689 failed, and two checks of the simulation had become weaker

**Found by** a run of 20,000 seeds, and by an independent check of the tests.

**Seed 17689.** The check of availability connects an intact majority, waits up to 300 ms, and crashes all other nodes. It excuses a voter that has fallen behind the retained logs, which the manual counts as failed until it has rejoined. But it looked for that only after the wait. In this seed the voter had begun its snapshot by then, which resets the log and hides that it was behind. The third voter crashed before it had rejoined. So the check was wrong, and not the node. It now also looks during the wait, and excuses the run only if that voter is still without its session at the crash. An independent review found that any voter could be the one without a session, and that one lagging voter excused a majority that did not need it. The check now names the voters that were behind, and excuses a run only if the others are no majority.

**The read check** had excused every later read of a process that had first served another history. That exemption is removed.

**The check of an undone force** forgot all applied records when a force began. Without any exemption it fails 4 of 3,000 seeds: a crash had lost the commit of an applied record before the force, and the undo then left the commit index where it was. It now forgets only records beyond the commit index at the start of the force.

**The test of reused addresses.** The expected failure `test_wait_with_an_old_disk_for_voters_at_reused_addresses` had become a case of `test_old_voters.py`. That case asserts more, but begins with three voters and their flags. The original began as a lone primary, stopped it cleanly for the image, and got `--voters` only at the last start. `test_wait_with_the_disk_of_a_lone_primary_for_voters_at_reused_addresses` has those steps again.
