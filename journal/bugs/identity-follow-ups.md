# Four faults in the first version of the stored identity

**Found by** an independent check of the fixes of bugs 1, 7, 8 and 11.

| How it showed | Cause | Fix |
|---|---|---|
| A lone primary gave way to a removed node that led alone on an old disk. A regression. | It now probed its former voters, and of two lone nodes the one that asked was taken for the stale one. | A lone primary probes only its flags. A node is fenced only by a log that names it as a voter. |
| Three intact voters never formed a group after two had moved. A regression. | Witnesses were counted by their old addresses. | A moved directory stands for one address that no longer answers, and coordinates among equal logs. |
| A released backup in a directory of the released binary still joined the original cluster. | Neither names a cluster. | A voter that no primary has added must be named by its own log. |
| A replica that was seeded from a backup of an idle cluster started another cluster when forced. | Its log counted as a backup until it grew. | Catching up with a primary ends that. |

A lead of the same check: a voter without a log could be demoted by another cluster's primary. Its stored cluster id now decides.

If only a voter that has not moved has the latest log, it still waits for the old addresses, and needs `FAILOVER FORCE`.

**Tests.** The last three of `tests/failover/test_identity.py`, and `test_refuse_a_backup_without_a_state_in_a_used_directory`.
