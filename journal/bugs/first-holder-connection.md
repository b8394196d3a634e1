# A distant replica refused its first searches

**Found by** an independent check that tested long round trips.

**How it showed.** At a round trip above 1 s, the first one or two searches on a new replica got `LOADING`, although it was ready and its holder healthy.

**Cause.** A replica dials its holders when it starts to serve, and the handshake outlasted the 2 s for which a read is repeated.

**Fix.** A request waits while the first dial of a holder is under way (`holder/src/client.rs`).

**Cost.** If that holder is paused and no other answers, the error comes up to 3 s later.

**Test.** `wait_for_the_first_connection_to_a_holder` in `crates/holder/src/tests.rs`.
