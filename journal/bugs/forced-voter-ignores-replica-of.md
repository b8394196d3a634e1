# A former voter that was forced ignored a new `--replica-of`

**Found by** an independent check (recovery), in [the fix for stale flags](forced-primary-demoted-by-flags.md).

**How it showed.** A demoted voter was forced and lost, and another node was forced. The first one's volume then started at a new address with
`--replica-of`, and stayed a second primary.

**Cause.** A state without stored seeds matched any `--replica-of`. That was meant for states of version 1, but such a voter has no seeds either.

**Fix** (`identity.rs`). Only a state that names no directory, as those of version 1, matches any flag. A promoted primary that keeps its role also
contacts each new seed, and yields if that was forced later.

**Cost.** It keeps contacting a new seed that never answers.

**Tests.** `test_follow_at_a_new_address_with_a_first_replica_of_after_a_force` in `tests/failover/test_stale_flags.py`;
`yield_to_a_later_forced_history_at_a_new_seed` in `simulation/fencing_scenarios.rs`.
