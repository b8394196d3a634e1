# The primary of two voters accepts no write after the other has synced again

Found by one failure of `test_start_all_voters_while_one_has_an_unreadable_manifest` with two voters. Fixed.

**How it showed.** A voter with an unreadable manifest dropped its data 0.4 s after the other had begun to accept writes. The primary restarted its consensus session, led again and sent a snapshot, and both voted within 2 s. It then accepted no write for 60 s.

**Cause.** A proposal waits for a quorum of its own session, but asked the node's current session whether to give up. Once that one had a quorum, the proposal waited without end, and the pipeline never left its first leadership.

**Fix.** The proposal fails with `NotLeader` when its session is replaced. Nothing has been appended at that point.

**Test.** That test, unchanged. With 28 runs at a time it failed in 10 of 100 before, and in none of 168 afterwards. No test forces the race.
