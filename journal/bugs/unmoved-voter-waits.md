# Voters that had moved waited for an unmoved one, which waited for their old addresses

**Found** while fixing a find of an independent check.

**How it showed.** Some voters got new addresses, and all got the new `--voters`. If only an unmoved one had the latest log, no
group formed without `FAILOVER FORCE`.

**Cause.** Only the voter with the latest log may form a group, and it needed an answer from each address in that log.

**Fix** (`find_moved_voters`). Silent addresses that the flag no longer names are replaced by as many new ones that it does, if
each of those runs on a moved directory of the same history. A moved voter already trusted its flag in the same way.

**Cost.** None.

**Test.** `test_form_a_group_if_only_an_unmoved_voter_has_the_latest_log` in `tests/failover/test_identity.py`.
