# A long read fails after a reconnection to its holder

Noted after the fix of [bug 68](68-holder-forgets-vectors.md), and confirmed by a review.

**How it showed.** A transaction ran for seconds on a `remote` replica while the primary's vectors were overwritten. After the
replica's connections were dropped once, or the primary's undo log had overflowed, its search got `LOADINGDATA`.

**Cause.** The holder releases the overwritten vectors in both cases. The replica repeats a read that lacks vectors, but only within 2 s
of its start, so a longer read ran once.

**Fix.** A read runs at least four times, each at the position of that moment (`server/src/connection/data.rs`). A full node gives a read as
many attempts when its own undo log overflows.

A replica that lags has no newer position, so the holder now also keeps the vectors across connections. It has one list of versions for all
readers, from the oldest position that any connection has reported in the last 10 s (`holder/src/server.rs`).

If the holder has lost the vectors all the same, its refusal carries its log index. A read that began before that index is repeated for up to 10 s,
in which its replica can catch up.

**Cost.** A long read that cannot succeed, because no holder is left or its index is being built, gets its error up to four times as late. A holder keeps
overwritten vectors and dropped tables for 10 s after a reader has gone. A read on a replica that stays behind gets its error after 10 s instead of 2 s.

**What remains.** The read still fails if the replica needs over 10 s to catch up, or if the holder's undo log overflows during every attempt. Keeping more
vectors would let one slow replica exhaust the holder's memory.

**Tests.** `tests/test_long_remote_reads.py`, `tests/test_lagging_remote_reads.py` and `crates/holder/tests/positions.rs`. The last two have expected failures.
