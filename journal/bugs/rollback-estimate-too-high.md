# The rollback estimate refused data that 0.4.0 had admitted

**Found by** an independent tester (a model) of the operator's tools. It is a regression of the [limit for a rollback](rollback-exceeds-memory.md), and was never released.

**How it showed.** A node of 0.4.0 in 1 GiB had 90 indexes of 100 sparse numbers. From 80% of its limit it counted 107% after the upgrade, and refused every write that added data.
From 97% it counted 128%, and so got the exemption for data of 0.3.0. It then admitted 1,159,000 documents, and the kernel killed 0.4.0 after a rollback.

**Cause.** The estimate added what 0.4.0 leaves uncounted to the sum that is compared with `--max-memory`.

**Fix.** The uncounted part does not decide the exemption. It counts only where the sum exceeds the process's memory less a quarter: at least 320 MiB, and at most 1 GiB or an eighth.
By this estimate 0.4.0 started at 0.70 of 1 GiB and at about 0.76 of 2.5 GiB, and was killed at about 0.85 of 2 GiB. Larger machines were not measured.

**Cost.** The node in 1 GiB takes 516,000 documents where 0.4.0 takes 529,000, and one in 2.5 GiB 2.43M where it takes 2.49M. Both roll back.

**Tests.** `add_uncounted_bytes_only_beyond_the_spare_memory_of_the_process` in `crates/planner/src/rollback_limit.rs`, and `crates/store/src/tests/rollback_limit.rs`.
