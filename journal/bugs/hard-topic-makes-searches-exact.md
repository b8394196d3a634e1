# A hard topic made frequent searches exact, and the cluster collapsed

**Found by** [the full-size run](../full-size-0.5.0.md) of commit 51181d0d.

**How it showed.** Fifteen nodes with 18M documents answered about 250 of 20,000 marketplace searches/s in time, in two runs. Each replica spent 6.4 cores on
30 searches/s. Unfiltered searches with K = 10 read all 18M vectors and no code, and took up to 12 s. A minute earlier the same nodes had answered 16,400/s.

**Cause,** from counters and logs. A topic whose few sampled queries missed the target at the widest traversal got `EXACT_LEVEL`. The share of exact searches
suggests that it held one of the most frequent queries. 0.4.0 has the same rule. An exact search was also the fallback at any size for far queries, a whole kind,
ranges, an index without a calibration, and a K whose beam is too wide.

**Fix.**

- `SCAN_LEVEL` is the least effort and then a scan of the cells, and calibration measures it. Only if that misses too, `EXACT_LEVEL` scans the codes. Above 32 MiB, only the request
  or the schema can demand an exact search. The log shows each topic's levels.
- The widest traversals cost more than that scan. So from about 600,000 vectors on, one that has expanded 8,192 nodes and 1/512 of all ends, and the scan follows.
- A scan for 7% of the searches would still halve the capacity. So a costly frequent query gets a [list of its nearest nodes](../listed-queries.md).
- Match estimates sampled at most 64 segments, so above 16.8M rows a tenant could count as empty, and was scanned. Uneven matches are now counted in up to 1,024.

**Cost.** That of the lists. At 18M the marketplace then ran for 30 minutes without a change of the effort.

**Tests.** `crates/store/tests/search/scan_levels.rs`, `avoid_exact_searches_in_a_topic_that_all_traversals_miss` and `list_only_the_queries_that_are_costly_and_frequent_for_their_index`.
