# Bug 68: reads got LOADING although their holder was healthy

**Found by** independent checks that tested syncs and checked histories of requests.

**How it showed.** On a replica without its vectors, under updates: transactions that ran for over 2 s, plain searches while the replica
lagged by seconds, and some reads while the only holder was a few entries behind.

**Cause.** Three fixed times. A holder kept overwritten vectors for 1 to 2 s, waited 20 ms for an entry that it lacked, and a request
failed after 1 s even while replies were arriving over a slow link.

**Fix.** The replica reports the position of its oldest running read twice a second, and the holder keeps its undo log from there
(`holder/src/recent_versions.rs`). A holder that lacks a requested vector waits for up to 5 s; the replica still asks the next one after
40 ms. A holder sends heartbeats while requests are unfinished, so a request fails after 1 s of silence, or after 10 s in all.

**Cost.** A lagging replica can fill its holders' undo logs, which are limited to a sixteenth of the memory limit. At that limit the
log starts anew, as it does for a long local read, and the replica's older reads
[run again at a newer position](holder-reconnection.md).

**Tests.** `crates/holder/tests/positions.rs`.
