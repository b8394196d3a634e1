# Deletes get `OOM` once another program has taken the disk reserve

Found during [the design of the reserve](../log-segments.md#deletes-on-a-full-disk). Partly fixed.

**How it shows.** If another program leaves under 32 MiB of the primary's file system, `DEL` and `FLUSHALL` get `OOM` too. Reads go on, and writes
resume when that program frees space.

**Cause.** A delete is an entry in the log, and frees space only with the next checkpoint. The last 32 MiB are kept for the entries that a restart appends.

**Partial fix.** Deletes are accepted down to 12.8 MiB, which holds a step of background work and the 4 MiB that a restart allocates. That only moves the limit, and a delete of more than the free space fails the log.
A ballast file was rejected, because it frees its space for the other program as well.


**Second step.** Below that, `FLUSHALL` is accepted while 2 MiB are free, and the log allocates nothing ahead. So a flush and a `SAVE` free a disk with 3 MiB left.

**What failed.** That step first accepted all deletes whose records took 1 MiB in all. An independent tester (a model) made a payload table sparse with 18 of them. The first record after a restart then included
a step of its compaction and filled the disk, so the node did not become primary. That was worse than the refusal. A flush leaves no such work. [Earlier deletes could still cause it](first-record-fills-disk.md).

**Expiry waits too,** because it needs records: a due key has a TTL of 0 and stays readable. A record that only hides due keys would be small, but one every 10 ms would soon take the space of the flush.

**Test.** In `tests/storage/test_full_disk.py`: `test_free_the_disk_by_a_flush_in_its_last_space`, and `test_delete_after_another_program_has_taken_the_reserve`, whose case with 4 MiB is expected to fail.
