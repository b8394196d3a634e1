# The history checker could not end at full size

**Found by** [the run under faults at 18M](../faults-at-full-size.md). Two earlier histories at 20M had also exited with 1 (bug 90).

**How it showed.** `bench record` found no violation, compared no final answers, and exited with 1: `timed out after 300s waiting for a constant position`.

**Cause.** It required one position for all 200 searches on all nodes. After 1.9M writes the idle primary audits eight slots for each, and linked about 60 of them
a second for over seven minutes. That is also the background work of bug 88 that "moves the position for over 400 s". It changes no document.

**Fix.** Each search goes to all nodes at once, and is repeated until they answer at one position. The same searches are compared on the same nodes. An independent tester (a model) noticed that the first version did not record the answers
of a repeated search, which hid a position that is too low. All are recorded now.

**Cost.** A connection for each search and node.

**Test.** `test_compare_answers_while_the_position_moves` in `tests/test_marketplace_bench.py`. The fix has not run at full size.
