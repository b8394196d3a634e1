# A late claim fenced a voter that only lagged

**Found by** seed 4249 of the random simulation.

**How it showed.** A primary lost power during `VOTER ADD`, before its own fsync of the change. It restarted, and at once stopped serving and voting for good, as if it had formed a group on an old disk.

**Cause.** The new voter could not join the primary that it had just probed, and claimed it. The claim reached the next process. That one did not know the claimant and lacked its commits, which was taken for a fork. A voter that has missed an addition looks the same.

**Fix** (`fencing.rs`). The receiver checks by itself what made the claimant send the claim: its log has a later entry than the claimant's, or a quorum confirms it as the leader. In a correct group either implies that it has all commits.

**Cost.** None.

**Test.** `fence_no_voter_that_has_only_missed_the_addition_of_the_claimant`.
