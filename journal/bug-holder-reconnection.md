# A long read fails after a reconnection to its holder

Noted after the fix of [bug 68](bug-68-holder-forgets-vectors.md), and confirmed by a reviewer (a model).

**How it showed.** A transaction ran for seconds on a `remote` replica while the primary's vectors were overwritten. After the
replica's connections were dropped once, or the primary's undo log had overflowed, its search got `LOADINGDATA`.

**Cause.** The holder releases the overwritten vectors in both cases. The replica repeats a read that lacks vectors, but only within 2 s
of its start, so a longer read ran once.

**Fix.** A read runs at least four times, each at the position of that moment (`server/src/connection/data.rs`). A full node gives a read as
many attempts when its own undo log overflows. Keeping the vectors across connections was not built, because it would not help at an overflow.

**Cost.** A long read that cannot succeed, because no holder is left or its index is being built, gets its error up to four times as late.

**What remains.** A replica that lags by more than those attempts has no newer position. After a reconnection its reads of overwritten vectors
fail until it has caught up.

**Tests.** `tests/test_long_remote_reads.py`, and an expected failure in `crates/holder/tests/positions.rs`.
