# Two simultaneous forces forked without a partition

**Found by** an independent tester (a model), on consensus.

**How it showed.** Two replicas that reached each other got `FAILOVER FORCE` at once. Both accepted it and acknowledged writes.

**Cause.** A force became visible to other nodes only after its own survey.

**Fix** (`force_checks.rs`). A node marks its force before it surveys, and a survey makes its sender known to the receiver. So at least one of two forces sees the other.
The one with the lower log rank withdraws. The other surveys again until it has, so exactly one succeeds.

**Cost.** None.

**Tests.** `test_accept_one_of_two_simultaneous_forces`; `accept_exactly_one_of_simultaneous_forces`, with the planted defect `HideForce`.
