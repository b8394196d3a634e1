# `FAILOVER FORCE` on a damaged copy superseded the intact voter

**Found by** an earlier review.

**How it showed.** One of two voters had a flipped bit in a vector file. It was forced before its
verification, which then failed, and the intact voter followed the new history.

**Cause and fix.** Those of [the forced primary without a checkpoint](02-forced-primary-without-checkpoint.md).
The refusal names the damage.

**Test.** `test_refuse_to_force_a_copy_that_fails_its_verification` in `tests/storage/test_only_copy.py`.
