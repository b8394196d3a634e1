# The primary of two voters accepts no write after the other has synced again

Found by one failure of `test_start_all_voters_while_one_has_an_unreadable_manifest` with two voters. Open; no fix was tried.

**How it showed.** A voter with an unreadable manifest dropped its data 0.4 s after the other had begun to accept writes. The primary restarted its consensus session, led again and sent a snapshot, and both voted within 2 s. It then accepted no write for 60 s.

**Cause.** Unknown. The primary logged neither `no longer accepting writes` nor a second `accepting writes`, so its pipeline never left the first leadership. By reading, it may wait for a batch that was in flight when the session ended (`Window::collect_batches`). A restart of the primary should end that, which was not tried.

**Test.** That case is marked as an expected failure, which is not strict because the hang is rare. The case of three voters is unchanged.
