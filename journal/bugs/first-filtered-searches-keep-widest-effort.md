# Filtered searches kept the widest effort of a small table

Found in the log of a test of recall. The run at 20M had shown first filtered searches that cost 4.4 times the later ones, which may have this cause.

## Cause

Filtered searches start at the widest effort if most unfiltered probes scan. That often holds for the first few thousand vectors of a load. Only 100 sampled filtered queries could lower the effort again.

## Fix

An effort that rests on no filtered query is chosen anew in each calibration.

## Test

`start_filtered_searches_at_the_widest_level_if_unfiltered_ones_scan` in `crates/calibration/src/tests.rs`.
