# A backup's time was later than writes that it lacked

Found by an independent tester (a model) of the operator's tools.

## How it showed

A replica was cut off just after `BACKUP.START`. The listed time was 28 s after the first missing write.

## Cause

The lag was sampled at the start, and subtracted from the time of the end.

## Fix

The time and the lag are sampled together, just before the end position is read.

Cost: none.

## Test

`test_subtract_the_lag_at_the_end_of_a_backup_from_its_time` in `tests/storage/test_backup_faults.py`.
