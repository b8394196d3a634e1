# Parked reads panicked when their node stopped

**Found by** an independent tester (a model) of the clients. 0.4.0 has it too.

**How it showed.** `SIGTERM` to a replica with costly routed searches logged a panic of a `read-pool` thread in 15 of 15 stops.

**Cause.** A read that waits for its class used a timer of the main runtime, which shuts down first.

**Fix.** It uses the timers of its event loop, which runs until the process exits.

**Test.** `test_stop_without_a_panic_while_routed_reads_are_parked`.
