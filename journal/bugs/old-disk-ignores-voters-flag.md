# A first voter with an old disk led alone despite the current `--voters`

**Found by** an independent check (history).

**How it showed.** A lone primary grew to three voters, and all got the current `--voters`, as the manual advises. After a restart
of all, the first one had a disk from before the growth. It acknowledged writes until the others reached it.

**Cause.** A formation waited only for the voters in the log. The flag's other addresses were probed, but their silence was ignored,
because a flag often names a voter that was removed long ago.

**Fix.** The state keeps every voter that the directory has known of. An address in `--voters` that is not among them shows that
the flag is newer than the disk, so a formation waits until that node answers. Its later commit then vetoes. A removed voter is
among them, and delays nothing.

An independent check (operator), then upgraded a cluster whose flags named a voter that 0.2.0 had added and removed. It waited for that
voter, because 0.2.0 recorded only the flags of its last start. A start now also searches the memberships in the log. If those were purged, `detail` names the flag to correct.
`test_wait_for_no_voter_that_an_earlier_release_has_removed` shows it.

Another independent check added the new voters at the addresses of former ones, which needed [a second rule](reused-voter-addresses.md).

**Cost.** A lone primary that is restarted with the addresses of future voters waits until those run. `detail` names them.

**Test.** `test_wait_with_old_disks_for_the_other_voters_of_the_flag` in `tests/failover/test_second_cluster.py`.
