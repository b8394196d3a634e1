# A replica without vectors cannot search without a holder

A consequence of [the design](../vector-holders.md). Open.

**How it shows.** While a `remote` replica, or one in the second stage of its sync, reaches no node with all vectors, its searches get `LOADING`.

**Cause.** It has only codes, and every result needs exact distances.

**Rejected.** Answering from the codes alone would give other results and distances than any other node at that position: a wrong answer in place of an error.

**Test.** `test_search_without_a_reachable_holder` in `tests/known_issues/test_holder_limits.py`, expected to fail.
