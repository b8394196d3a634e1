# Effort levels that a scan replaced counted as having no misses

**Found by** an independent check, as a lead from reading the code.

**How it showed.** An index that was calibrated while a scan was cheaper than its level reported `measured_recall` 1 after it had grown
by a tenth and its searches had become traversals, until the probes were repeated.

**Cause.** A probe stopped at the first level that a scan replaced, and the rest of its miss counts stayed 0. A calibration outlives the
size at which it was measured.

**Fix.** A probe measures the traversal of every level until one misses nothing. Whether a scan is cheaper is decided for each search.

**Cost.** A few more traversals for the hard probes of a small index.

**Test.** `measure_a_level_that_a_scan_replaces_until_the_table_grows` in `crates/store/tests/search/calibration.rs`.
