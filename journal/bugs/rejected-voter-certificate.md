# Nothing named a voter's rejected certificate

**Found by** an independent check of the guards.

**How it showed.** A voter restarted with an expired or foreign certificate. It said that it was catching up, for good, and no log or `detail` had the cause.

**Cause.** Its own connections to the primary worked. The primary's failed, and only the Raft library, whose log is off, saw the error.

**Fix.** The primary logs why its announcements fail, when that changes and at most every 10 s. Its `detail` names a voter that reports to it but cannot be reached.
The voter's own `detail` is unchanged.

**Cost.** None.

**Test.** `test_name_a_voter_whose_certificate_the_primary_rejects` in `tests/failover/test_addresses.py`.
