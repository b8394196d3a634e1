# The first record of a leadership fills the last space of a disk

Found by an independent tester (a model) of the operator's tools. Fixed.

**How it showed.** A `DEL` left a sparse payload table. Before its compaction had ended, another program left 4 MiB of the disk, and the node restarted. Its log failed, it never led, and `FLUSHALL` got `READONLY`. A rolling restart did that to all three voters. Nothing was lost.

**Cause.** Every batch includes a step of background work, up to 8 MiB. Below 13 MiB the pipeline plans no batch for such work, but the record that begins a leadership is planned in any case.

**Fix.** While the disk is below its reserve, the record holds only its maintenance (`Planner::omits_background_work`): no expiry, sweep, repair or cleared slot.

**A first fix was too narrow.** It applied only below 13 MiB. An independent tester (a model) of that fix left 20 MiB and a backfill at a document of 25 MiB, with the same result: that record is planned without the disk's limits.

**A second bug beside it.** That tester also found that `FLUSHALL` got `OOM` with 4 to 6 MiB free, until a restart. The record that crossed 13 MiB was charged to the 1 MiB that flushes may take. Now only records that are planned below that limit count.

**Tests.** In `tests/storage/test_full_disk.py`: `test_lead_in_the_last_space_of_a_disk_despite_background_work`, `test_lead_below_the_reserve_despite_a_backfill_of_large_documents` and `test_flush_after_a_delete_has_reached_the_last_space`. The last fails in 4 of 6 runs without its fix.
