# Bug 18: an index that came late in a pipeline was never sampled

**Found by** an independent check that tested recall.

**How it showed.** A client sent 20 searches of one index and then one of another, 40 times per second. The second index stayed at
recall 0.38, and reported the recall of its stored vectors.

**Cause.** One token bucket served all indexes, and a search was sampled if it found a token. The tokens went to whatever came first
after a refill. The same mistake had three more forms: the start of a pipeline on one index stood for all of it; a replica with 30
searches per second counted as much as one with 30,000; and a search that moved from the event loop to a pool thread was offered twice.

**Fix.** Every search enters a reservoir of its table. A full reservoir merges the query with its lightest sample, and keeps either in
proportion to its weight. So a sample's weight is the number of queries that it stands for, and the choice is unbiased in any order.
The rate limit applies when the reservoirs are emptied, and the tables take turns. The weight travels to the primary, whose calibrator
merges samples in the same way if they arrive faster than it measures. Tables too small for a traversal take no share.

A peak of 100 ms would get three samples however much of the traffic it is. It now gets up to 128 more, by its share of the last 16 s.

**Not built.** A bucket for each table keeps the bias within a pipeline. One sample with exponentially decaying priorities needs no
weights, but after heavy traffic it would take minutes to notice new, light traffic.

**Cost.** Each search tries one lock and updates a small heap, where it used to read one flag. The poll of a replica has a new field.

**Tests.** `sample_the_end_of_a_burst_like_its_start` in `crates/store/tests/search/calibration.rs`, and the unit tests in
`crates/state/src/query_sampler.rs` and `query_sampler/reservoir.rs`.
