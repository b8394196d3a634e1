# Two forced primaries stayed primaries on a healthy network

**Found by** an independent check (history).

**How it showed.** A read replica was forced and lost. Another, which had been down, was forced. The first returned, and both
acknowledged writes for good, although each named the other in `--replica-of` and both reached the old primary.

**Cause.** A forced node contacted only the voters that it knew of. It also stopped contacting a node that knew of a later history,
and ignored what that node said.

**Fix** (`announcement.rs`). A forced node contacts its seeds too. A reply that shows another forced history adds that history's
voters to the contacted nodes. A primary that gets a reply from a later history's primary yields, and keeps its writes in `abandoned/`.

Rejected: refusing writes as soon as any node reports a later history. Its primary may be gone for good.

**Cost.** `FAILOVER FORCE` also waits 0.6 s for a silent seed.

**Test.** `test_end_the_earlier_of_two_histories_that_know_nothing_of_each_other` in `tests/failover/test_forced_order.py`.
