# `voter_count` omitted a voter that ran as a read replica

**Found by** an independent check (operator).

**How it showed.** A voter that `VOTER ADD` had added restarted without `--data-dir`, or in remote mode, and could not vote. `voter_count` fell together with
`voting_voter_count`, so the documented alert stayed silent.

**Cause.** It counted the nodes that called themselves voters.

**Fix.** It and the metric `voters` count the membership. There is no cost.

**Test.** `test_count_a_voter_whose_flags_keep_it_from_voting` in `tests/failover/test_stale_flags.py`.
