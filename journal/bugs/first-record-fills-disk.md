# The first record of a leadership fills the last space of a disk

Found by an independent tester (a model) of the operator's tools. Fixed.

**How it showed.** A `DEL` left a sparse payload table. Before its compaction had ended, another program left 4 MiB of the disk, and the node restarted. Its log failed, it never led, and `FLUSHALL` got `READONLY`. A rolling restart did that to all three voters. Nothing was lost.

**Cause.** Every batch includes a step of background work, up to 8 MiB. Below 13 MiB the pipeline plans no batch for such work, but the record that begins a leadership is planned in any case.

**Fix.** In that last space the record holds only its maintenance (`Planner::omits_background_work`): no expiry, sweep, repair or cleared slot.

**Test.** `test_lead_in_the_last_space_of_a_disk_despite_background_work` in `tests/storage/test_full_disk.py`.
