# Bug 70: a handover timed out in a fast rolling restart

**Found by** an independent check (operator).

**How it showed.** With each primary restarted as soon as the previous one voted again, a handover sometimes took its whole
timeout, and writes paused for 3 s.

**Cause.** An idle control connection did not read, so it noticed its peer's restart only at the next call, which then failed.
Pings are 1 s apart. If both other voters had restarted within that second, both of the successor's vote requests were lost.

**Fix.** An idle connection keeps reading, and ends as soon as its peer closes it. The next call connects again.

**Test.** `connect_again_after_the_peer_has_closed_an_idle_connection` in `crates/consensus/src/tcp.rs`.
