# Searches among many placeholders are slow

Noted after the fix of [bug 16](bug-16-hubs-end-searches.md). Open. The answers are right.

**How it shows.** A search whose results are among over 1,000 equal vectors takes milliseconds. A filter that rejects many nearer
placeholders scans its matches. With half or more placeholders a field may get no codes: 15 ms per search at 40,000 × 384.

**Fix.** None. Omitting the vector field, instead of writing a placeholder, avoids it.

**Test.** None: no promise gives a limit for the latency.
