# Plain searches leaked the primary's memory

Found by an independent tester (a model) of stress and limits.

**How it showed.** A primary in 1 GiB had 24 small indexes. Under 160 filtered searches/s, each with a filter of 14 KB, it refused writes and was then killed.

**Cause.** Calibration keeps 1,024 sampled queries of up to 32 KiB, a backlog of as many, and 3,072 earlier results, for each table and each of two kinds of query.
Nothing bounded the sum over up to 2,048 tables. The same held for the 512 measurements of stored vectors.

**Fix.** All windows share 1/32 of the process's memory. Before each step, the largest windows shrink to one size, so a small window never loses anything to a large one.
A window merges its backlog, which keeps the weights, retires its oldest queries and keeps their results, or forgets its oldest results, whichever part is largest.
The measurements of stored vectors share another 1/32, with at least 128 for each table.

**Cost.** With many busy tables or long filters on a small node, a table is calibrated on fewer queries. One table of 768 dimensions needs 10 MB, and keeps all from 320 MiB on.

**Test.** `share_one_bound_among_windows_and_keep_small_ones_whole` in `crates/calibration/src/query_window.rs`.
