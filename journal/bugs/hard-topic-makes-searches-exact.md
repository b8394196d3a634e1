# A hard topic made frequent searches exact, and the cluster collapsed (open)

**Found by** [the full-size run](../full-size-0.5.0.md) of commit 51181d0d.

**How it showed.** Fifteen nodes with 18M documents answered about 250 of 20,000 marketplace searches/s in time, in two runs. Each replica spent 6.4 cores on
30 searches/s. Unfiltered searches with K = 10 read all 18M vectors and no code, and took up to 12 s. A minute earlier the same nodes had answered 16,400/s.

**Cause,** from counters and logs. Calibration had recorded one hard topic for that kind of search. A topic whose few sampled queries miss the target at the
widest traversal gets `EXACT_LEVEL` (`adjust_levels`), and the log does not report a topic's level. The exact searches ended when the topic was dropped, seven
minutes after it had appeared. Its level was not observed. The share of exact searches suggests that the topic held one of the most frequent queries. 0.4.0 has the same rule.

**No fix yet.** Two were considered and not built:

- Limiting a topic to the widest traversal gives up its recall.
- Scanning the short codes at `EXACT_LEVEL` costs about a twentieth, but calibration counts no misses at that level, so it would not notice if that scan missed.

What is missing is a measured level between the two: the scan of cells, merged with the traversal. It must not enter `WIDEST_LEVELS`, whose misses
`find_outlier_groups` leaves out so that a few queries cannot raise the effort of all. A frequent query could instead keep its missed nodes, as `FrequentQuery` does.

**Test.** `avoid_exact_searches_in_a_topic_that_all_traversals_miss`, which is expected to fail: 11 of 1,024 sampled queries suffice.
