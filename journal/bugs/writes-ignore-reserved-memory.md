# A write and a request took the same free memory

`test_survive_large_requests_and_replies_together[750mb]` ended in a kill by the kernel in about one run of ten.

## How it was found

The guesses were the allocator's delayed purges, socket buffers and a concurrent checkpoint. The kernel's report ruled out the
sockets and the page cache: all of the cgroup was anonymous memory. A temporary log of each allocation over 12 MiB, with its thread and the free
memory, then showed the same last two lines in nearly every failure: the planner allocated 60 MiB, and within a millisecond a connection allocated for a
request of 50 MiB. The log itself widened the window, and 14 of 32 runs failed.

## Causes

Resident memory shows an allocation only as its pages are written, which takes tens of milliseconds at these sizes.

1. Replies and requests had counters for memory that was granted and not yet resident. The planner neither read them nor had one, so a transaction that loaded a
   large document and a large request could both be granted the same memory.
2. A request checked first and counted itself afterwards, so two requests could do the same.
3. Read-ahead obeyed the client budget alone. It took 29 MiB of what the other two had been granted.
4. Found by reading: once a read held the whole budget, its next temporary copy was not checked at all.

## Fix

`MemoryReservation` is the one counter for all three, and checks and adds in one atomic step. A batch reserves once its peak exceeds 16 MiB, and until it is applied,
so ordinary batches pay nothing. Unlimited read-ahead stops while no unreserved memory is left.

| Code | Kills, eight runs at a time |
|---|---|
| Before | 1 of 16, 1 of 8, 1 of 12 |
| With the reservation | 5 of 48 |
| And with the rule for read-ahead | 0 of 96 |

The rule for read-ahead was not run alone; without the reservation it cannot see the planner's share.

A reservation that has become resident counts twice until it ends. That refuses a large request a little early on a full node, and never admits one too many.
