# Running the checks side by side

`.ci/run` took 21 minutes on 32 cores. Every step waited for the one before, `cargo test` ran one test binary
at a time, and pytest had 8 workers that mostly waited for elections and timeouts.

| Change | Reason |
|---|---|
| `scripts/lint` runs beside the tests, in its own build directory | Cargo locks a profile's directory, which clippy shares with the test build |
| The release build runs beside the test build | Both have long serial stretches |
| cargo-nextest | It overlaps the tests of all binaries |
| One pytest worker for two cores | With 8 workers the suite took 24 minutes at a load of 100 to 500, and with 16 it took 11 |
| No incremental compilation, and no type check of the tests | Nothing is built twice |

The changes were not timed one by one. At a load of 500 to 700, 24 workers gave ten failures, mostly timeouts
during a bulk load. On an idle machine they passed, and the whole run took 730 s: 174 s to build, 156 s for
the Rust tests and 395 s for pytest. But they alone raised the load to 280, so 16 workers leave more margin.

Expected failures are strict where the fault is deterministic. Those that compare durations, depend on a race
or count approximate results are not.
