# The allocator counts the memory of reads

## Problem

A read's allocation counted only if its author had charged it. Two rounds had added charges one site at a time, and an independent tester
still killed a node in 1 GiB with six kinds of search. See [the bug](bugs/reads-exceed-their-budget.md).

## Options

| Option | Verdict |
|---|---|
| More charges by hand | Each new feature forgets one. Rejected. |
| An allocator that refuses, or that blocks until memory is free | A refusal aborts the process. A read can hold the publish lock while it allocates, so blocking would stall `apply`. Not built. |
| Compare a counter at each cancellation point | Misses what is allocated and freed between two points, and other reads learn of a block late. Not built. |
| **The allocator charges the budget, and cancels the read** | Chosen. It adds to a thread-local counter and compares it with what the read's meter covers. Only a read beyond 64 KiB touches shared memory. |

The block that exceeds the budget is allocated all the same. A buffer that doubles thus overshoots by at most what its read held, and the
reservation of process memory leaves that much free. A step of a scan can add 2 MiB. The few steps that multiply a read's memory reserve it first: sort keys, fusion, scores,
a compiled query and the fields of a hash. A charge follows the read's peak, because freed pages stay resident for a second.

## What exact counting made necessary

- **Waiting.** With everything counted, 48 clients of a wide `VECTOR_RANGE` would nearly all get `OOM`, although each fits. A read that fails beside
  others now frees everything, queues, and begins again with twice the refused charge reserved. All 48 were answered in 1 GiB, as were 48 with `k` = 1,000,000.
  Waiting with the memory held would deadlock.
- **A bound on exemptions.** A free first MiB for each of 36 pool threads and 48 stacks per core is more than the machine. Exemptions are now counted, up to half of the budget.
  They must also fit the process. That did little: 200 filtered searches on 24 threads peaked at 1,011 MiB of 1,024 before, and at 1,006 after.
  Charges are granted until 32 MiB are free, so that margin is all that covers the last steps of refused reads.
- **Buffers that are kept** are measured by the same counter. A search that frees the versions of old writes would have hidden its own growth, so those frees are not counted.
- **Estimates that were harmless became refusals.** A page reserved its extrapolated size at once, up to 256 MiB after one large first hit; it now grows eightfold at most.
  A read's cache of vectors from the disk is limited to 1/32 of the budget.
- **Parsed queries.** Charging them to their clients evicted 420 of 500, and the evictions counted as an overload, so 4 were answered. A large query now waits as text.
  Those of routers have a bound of their own, so that large reads do not get them refused.

## Cost

On a machine with a load average of 380, without link-time optimization, and with other changes between the two builds. The CPU time of the event loops,
in 60 alternating rounds of 500 requests on 8,000 × 32:

| Request | Before, µs | After, to before: median (quartiles) |
|---|---|---|
| `KNN` | 63 | 1.05 (1.00 to 1.11); 0.90 (0.70 to 1.08) in a second run |
| Filtered `KNN` | 123 | 0.99 (0.97 to 1.03) |
| Ranked text | 59 | 1.01 (0.99 to 1.05) |
| Pipelined `HGET` | 3.3 | 1.19 (1.12 to 1.29) |

That is too noisy to show 3%. In a profile of the `KNN` searches, the allocator's entry points and the counters had under 0.5% of the samples. The largest increase of
`HGET` is in `memmove`, probably of results through the meter's closures. The machine counts no instructions, and a node does not start under Valgrind.

Later runs gave 1 to 2% for [writes](write-cpu.md), and 3 to 5% for a [pipelined `HGET`](filter-matches.md), which is above the aim of 3%. Each read saves, installs and restores
its meter, and each allocation updates a counter. That is a fixed 0.1 µs, in a command of 1.8 µs and in a search of hundreds. Exempting `HGET` would save it, but its value can have 64 MiB, and
an exempt command is the kind of site that this design was meant to end.
