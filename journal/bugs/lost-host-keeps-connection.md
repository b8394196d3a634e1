# A router whose machine was gone blocked `UPGRADE FINALIZE` for 15 minutes

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** The host of a router of 0.4.0 vanished without a reset. `FINALIZE` kept naming it, and nothing was left to stop.

**Cause.** The primary's heartbeats stayed unacknowledged, which suspends TCP's keepalive. Linux retransmits for 15 minutes.

**Fix** (`handshake.rs`). Every connection between nodes has a `TCP_USER_TIMEOUT` of 50 s, the time that the keepalive takes.

**Cost.** A connection also ends if its peer accepts no byte for 50 s.

**Test.** `limit_retransmissions_to_a_lost_host_on_both_sides` checks the option. The tester's script needs network namespaces.
