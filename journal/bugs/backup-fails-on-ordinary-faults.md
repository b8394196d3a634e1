# Backups failed on ordinary faults of their storage

Found by two independent testers (models), of the code's assumptions and of consensus.

## How it showed

Each of these failed a backup or a `verify`: one stalled request; a reset after the manifest's `PUT` or within a listing; `400 RequestTimeout`; credentials that were renewed meanwhile; another backup's unreadable manifest; the marker `backups/` in a bucket; a directory without hard links.

## Cause

Retries were left to `object_store`, which counts its timeout from the first attempt, and repeats neither a conditional `PUT`, a broken listing nor a 400. The credentials were read once for each backup. Its exclusive creation of a file is a `link`.

## Fix

`storage.rs` repeats every request for a minute after its first failure, unless the storage has refused it. A write of the lock is given up after 20 s, before the lock lapses. The credentials file is read for each request. An unreadable manifest counts as a damaged one if the listing still works. A manifest in a directory is renamed with `RENAME_NOREPLACE`, or else linked; a file system with neither gets a check and a plain rename, where two backups of one name that end at the same instant can replace one another.

Cost: a permanent error with status 400 is reported after a minute instead of at once.

## Test

`test_repeat_each_request_that_fails_once`, `test_back_up_beside_an_unreadable_object_and_do_not_delete_it`, `test_back_up_to_a_directory_without_hard_links` in `tests/storage/test_backup_faults.py`. The unit test of `storage.rs` has the stall.
