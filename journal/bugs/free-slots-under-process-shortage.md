# Scattered deletes of vectors did not end a shortage of the process

Known from the fix of [`OOM` after deletes](oom-persists-after-deletes.md).

**How it showed.** A node whose `--max-memory` exceeded its cgroup was filled, and lost every second vector. Writes got `OOM` until a restart, although half of the slots were free.

**Cause.** Scattered slots free no page, so the process stayed a few MiB inside its spare memory, where no data are added.

**Fix.** Free slots beyond 1/16 of the resident memory, which steady churn does not reach, count against that excess, for up to half of the spare memory. The node then took as many vectors as before.

**Rejected.** Counting the slots that were freed since the shortage began. The resident size crosses the threshold several times, and each crossing forgot them.

**Cost.** Beside that many free slots, writes that fill none of them leave half of the spare memory.

**Test.** `test_refill_free_slots_while_the_process_is_short_of_memory`.
