# A long read fails after a reconnection to its holder

Noted after the fix of [bug 68](bug-68-holder-forgets-vectors.md), and confirmed by a reviewer (a model). Open.

**How it showed.** A transaction ran for seconds on a `remote` replica while the primary's vectors were overwritten. After the
replica's connections were dropped once, its search got `LOADINGDATA`. Without the drop it got its hits.

**Cause.** `RecentVersions` belongs to one connection (`holder/src/server.rs`), so the holder releases the overwritten vectors when it ends.

**Fix.** None was tried. The client can repeat the read.

**Test.** `test_finish_a_long_read_across_a_reconnection_to_the_holder` in `tests/known_issues/test_holder_limits.py`, an expected failure.
