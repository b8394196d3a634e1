# `FAILOVER FORCE` before the cluster's first record made another cluster

**Found by** an independent check that read commit 7eba2d3, and by the simulation in 1 of 3,000 seeds.

**How it showed.** A replica was forced while its log ended before the first leadership record. The old primary became a read
replica of "another cluster", and never followed.

**Cause.** The lineage's id is the nonce of the first record, so the forced node drew a new one.

**Fix.** The command is refused on a store without a lineage. Such a store holds no write.

**Test.** `refuse_to_force_a_replica_whose_log_ends_before_the_first_record` in `simulation/formation_scenarios.rs`.
