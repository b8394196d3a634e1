# What grew with the table

The main job at 15M × 128 under 15,000 churn writes/s, and a reading of the write path for steps in the number of slots, found these.

| Step | Fault | Change |
|---|---|---|
| Freeing the slots of a sweep | A delete paid for 800 examined slots, whatever their state. Updates of Zipf keys leave almost all dead slots at the end of the table, so one record freed about 400,000: a stall of 750 ms and 300 MB on every node, once for each sweep. | A batch frees at most 256 slots, and 8 for each delete. |
| Finding a free slot | The mean gap was bounded, but one gap could span the table: about 0.3 s at 300M, by estimate. | A plan scans 2^20 slots, then takes new ones and moves the cursor on. |
| Switching the quantizer | The centroids' sample size was passed as a number of pages, so the plan listed every member of every cell. | Four pages of each cell |
| Freeing the old codes | Whichever search or plan held the last reference unmapped them, and `munmap` blocks `mmap` meanwhile. | Another thread frees a table of 1 GiB or more, 32 MiB at a time. |
| Changed vector blocks in a checkpoint | One direct write of 4 KiB at a time. At 300M × 768 those writes would take as long as the interval between checkpoints, by estimate. | Up to 16 short writes at once, which together are no longer than one of the maximum size |
| Documents in a checkpoint | One thread copied them in the order of their key hashes, and then waited for the disk. | Up to eight threads copy ahead of the writer. |
| The audit after a load or a restart | An idle primary ran it on all cores, at the priority of commits, for a time in the number of slots. | A quarter of the cores beyond 2^20 slots |
| [Calibration](bounded-ground-truth.md) | A scan for each probe | A wide search, checked by shared scans |

With the last two faults of a checkpoint, `SAVE` took 80 s at 15M on a saturated primary.

These were checked and do not grow: the key tables split one bucket for each insert, slot tables map segments and never move, filter indexes have segments of 2^18 rows,
a training reads at most 16,384 vectors, and a queue of graph jobs holds at most 8,192. The largest outputs of those are codes of a table that is already charged in full.
