# Keys with one hash made writes and restarts quadratic

Found by an independent tester (a model) of the operator's tools.

**How it showed.** 40,000 chosen keys took 25 s to write, delayed other writes by 2 s, and took 6 s to load.

**Cause.** The key hash is unseeded, because it is the `SCAN` cursor and part of the formats. Such keys shared one chain of the key table, and one bucket of the planner's tables.

**Fix.** A chain has at most about 16 slots. Further ones are in an ordered set, by the key hash and by a hash that is random in each process. The planner's tables use only that one.

**Cost.** A write hashes its key a few more times. Keys with one hash are still one step of `SCAN` and of a snapshot, and all are in one stripe.

**Test.** `bound_the_chains_of_keys_that_share_a_hash_or_a_bucket` in `crates/state/src/keyspace/document_table.rs`.
