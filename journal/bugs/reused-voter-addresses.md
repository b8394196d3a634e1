# An old disk led alone if the later voters had the addresses of former ones

**Found by** an independent check, in [the fix for the current `--voters`](old-disk-ignores-voters-flag.md). An independent tester (a model), on consensus, then reached it by the documented recovery alone.

**How it showed.** A is forced, or removes B and C, and later adds voters at those addresses. It restarts with `--voters A,B,C` and a disk from in between, while B and C are down. It served old data and acknowledged writes, although one old disk of three is within the fault model.

**Cause.** A formation waited for no address that the disk knew as a former voter. A run that ends before the second addition has the same disk, flags and messages, and was required to start alone. That requirement was a choice, and it cost acknowledged writes.

**Fix** (`veto.rs`). If half of `--voters` or fewer are among the log's voters, they wait until the other addresses answer. With more, the flag's voters would have more old disks than the fault model allows, so two or three voters still restart without a removed one. Nor does a group wait of which one process has kept running.

**Rejected.** Recognizing the directory by its inode or times: a restored volume has the same ones. A grace period after the force: an image from that period would lead alone.

**Cost.** The other run waits too, and no rule can separate the two. A forced or shrunk lone primary that restarts with its former `--voters` while those are down needs a shorter flag, or `FAILOVER FORCE`; `detail` says so.
So does a restart of all voters whose flag predates the replacement of half of them.

**What failed.** An independent tester (a model) lost writes through two exemptions of the first version: voters that were not all in the flag, and a start that completed [an interrupted force](force-applies-uncommitted-writes.md).
The second had let the first tester's check of that force pass, which restarts the survivor and expects its data without another command. That disk, its flags and its messages equal those of the lost write, so no design passes both checks. The operator repeats the force, as after any missing reply.

**Tests.** `test_wait_with_a_disk_from_before_the_voters_of_the_flag_were_added_again` and `test_resume_a_forced_voter_whose_flag_names_lost_ones` in `tests/failover/test_old_voters.py`.

## What no rule can fix

A lone primary on an old disk, whose replicas are all down or cut off, has the disk, flags and messages of a plain restart at the time of that disk. It could only wait for every node that it has ever heard of, and replicas are removed by stopping them.
Even that fails for a replica that joined after the image was taken. `tests/known_issues/test_ambiguous_directories.py` keeps this expected failure.
