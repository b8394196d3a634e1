# An exact search ranked by fine codes

**Found by** an independent tester (a model), who listed the promises: one page called `HYBRID_POLICY ADHOC_BF` exact, and another said that it ranks by fine codes.

**How it showed.** With `COMPRESSION SQ4`, the distances of such a search had the error of the fine codes. A client that measures recall against it compared one approximation with another.

**Cause.** The plan bound fine codes to every clause of a client's search.

**Fix.** An exact search binds none.

**Cost.** It reads the vectors of all matches, as without `COMPRESSION`, so a `remote` replica needs a holder for it.

**Test.** `test_rank_by_the_vectors_in_an_exact_search` in `tests/test_compression.py`.
