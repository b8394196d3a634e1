# Replicas that miss `UPGRADE FINALIZE` stay ready

**Found by** an independent tester (a model) of the operator's tools. It is open.

**How it showed.** Two read replicas of 0.4.0 were cut off while an upgrade was finalized. A minute after the network had healed, both passed `/ready` and returned a deleted key. Their positions were right.

**Cause.** A replica without a primary stays ready while it reaches another node and none is ahead. An incompatible primary counts as unreachable.

**Why it is open.** The rule runs in the released 0.4.0, which ends the handshake before a later release can tell it anything. A primary could refuse to finalize while a former replica is missing, but cannot tell it from one that was stopped for good. This release has the same rule, which matters only once a later cluster version exists; that was not changed.

**Test.** `tests/known_issues/test_outdated_replicas.py` is expected to fail.
