# `voter_state:voting` appeared before the data were loaded

**Found by** an independent check of consensus.

**How it showed.** A rolling restart that waited for `voting` stopped writes for the load time. Bad
disks, one after another, lost all data, since each fault seemed over before the damage was found.

**Cause.** The status showed the Raft role, which needs only the log.

**Fix.** `voting` also needs a store that serves and is recoverable (`Lifecycle::is_voting`). The role
cannot wait for that, because serving waits for the role. `voting_voter_count`, the metric and the
status page use the same field.

**Cost.** Each step of a rolling restart now lasts for the load time, as it always had to.

**Tests.** `report_voting_only_with_a_serving_and_recoverable_store` in `crates/lifecycle`, and
`test_report_voting_only_on_a_voter_that_serves` in `tests/storage/test_only_copy.py`.
