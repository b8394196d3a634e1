# Searches among many placeholders are slow

Noted after the fix of [bug 16](16-hubs-end-searches.md). Open. The answers are right.

**How it shows.** A search whose results are among over 1,000 equal vectors takes milliseconds. A filter that rejects many nearer
placeholders scans its matches. With half or more placeholders a field may get no codes: 15 ms per search at 40,000 × 384.

**Fix.** None. Omitting the vector field, instead of writing a placeholder, avoids it.

**Test.** `read_few_vectors_when_the_results_are_among_thousands_of_equal_ones` in `crates/graph/tests/graph/hubs.rs` passes since
the [coarse traversal](../coarse-traversal.md), for equal vectors; near-duplicates and half of an index remain slow. It counts full vectors, because no promise gives a limit for the latency.
