# Bug 79: the test of a second stage whose origin fails

**Found by** CI, once, on the unreleased commit 7eba2d3.

**How it showed.** `finish_from_another_donor_when_the_origin_dies_or_stalls` failed with "(Voter, Primary) did not reach Death".

**Cause.** The test, not the product. That commit added an assertion that the origin had sent 5% of the vectors, the point of the
scripted fault. It comes after the second stage has returned, so the sync had succeeded. Both donors served from the start, their
threads have a low priority, and a fetch takes each chunk from whichever is free. If the origin's threads get no core for the time in
which the other donor sends 8 MB over loopback, the fault is never reached. This is from reading that code; the failure was not
reproduced on it. The released test lacks the assertion, so it cannot fail that way, but it can pass without a fault.

**Fix.** The released test stays as it is. `finish_from_a_donor_that_appears_after_the_origin_has_failed` scripts the order: it waits
for the fault, starts the second donor only then, and requires most of the vectors to come from it.
