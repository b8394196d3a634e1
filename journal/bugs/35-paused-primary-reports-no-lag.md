# Bug 35: a paused, deposed primary reported no lag

Found by an independent check: history checks.

**How it showed.** A primary was paused for 11 s while another led. A second after it continued, cut off from the others, it had `lag_ms:950` and `is_ready:1`.

**Cause.** The write pipeline noted "the cluster's commit index is mine now" in each round. After the pause it did so once more, before it learned that it was deposed.

**Fix.** The note carries the time at which a quorum last acknowledged this node's leadership.

A later history check with five voters found the rest: an `INFO` that ran in the first milliseconds after a pause of 4 s still had the primary's fixed lag of 0. A primary now reports
the time since that acknowledgement once it reaches 1 s.

**Test.** `test_count_a_pause_as_lag_on_a_deposed_primary` and `test_report_a_pause_as_lag_before_the_primary_learns_of_its_successor` in `tests/failover/test_write_pipeline.py`.
