# Charging memory before the commit

The design is in [bug 43](bugs/43-text-kills-voters.md) and [bug 49](bugs/49-deletes-pass-the-limits.md). This entry has the measurements.

## Usable share

One primary with default limits in a 1 GiB cgroup, loaded until the first `OOM`. `--max-memory` is 544 MiB, or 53%, before and after. Two runs each.

| Load | Documents before | After | Resident MiB before | After |
|---|---|---|---|---|
| Vectors of 768 dimensions, `FLAT` | 181,000 | 182,000 | 686 to 694 | 697 to 712 |
| Hashes of 1 to 2 KB | 353,000 | 345,000 | 636 to 638 | 627 to 631 |
| Texts of 100 unique words | 70,000 | 80,000 | 606 to 607 | 598 to 601 |

The server's CPU time for each document was equal within the noise. Hashes lose 2% to the rounding of buffers.

## The random test

`tests/storage/test_random_limits.py` runs three voters and a replica in 1 GiB cgroups on 1,400 MiB of ext4 each. Its long form first passed for 7 minutes in memory mode and for 15 in disk mode. Later it passed these runs of 30 minutes, on a loaded machine. They precede the [charges for large replies](bugs/large-replies-kill-full-node.md).

| Mode | Seed | Actions | Peak in MiB |
|---|---|---|---|
| Disk | 1 | 107, mostly below the limit | 813 |
| Memory | 2 | About 1,200 | 895 |
| Disk | 3 | 122 | 770 |

Disk mode was ten times slower. With four cores for all nodes and other work, single batches there took up to 33 s even with the shorter backfill steps, and the last run had an election. The cause was [found later](bugs/graph-repair-stalls-writes.md).

At 2b01b3e, with seed 31, memory mode passed 30 minutes: 1,021 actions, and a peak of 772 MiB. **Disk mode failed** after 24 minutes and 179 actions, because [a write had no reply for 120 s](bugs/graph-repair-stalls-writes.md). No process died, and the peak was 701 MiB.

After that fix, with seed 31 and two shared cores for all nodes, both modes passed 30 minutes. Memory mode at 8dbf983 had 1,140 actions and a peak of 842 MiB,
and disk mode at 7766d46 had 615 actions and a peak of 758 MiB.

With a router, continual backups and six concurrent large reads, three runs of 30 minutes passed: memory mode twice with seed 5, and disk mode with seed 6. **The margin is thin.** In memory mode a node's resident peak was
1,015 MiB in one run and 1,040 in the other, of which about 28 are pages of the binary that another cgroup pays for. Their [causes](bugs/large-copies-before-the-check.md) were found later. Disk mode peaked at 950, and the router at 250.
In memory mode 2% of the refusals were for the process and not for `--max-memory`, both before and after the [reallocation of sparse blocks](bugs/uncounted-memory.md).

The short form runs in CI without cgroups, at an eighth of the sizes. It bounds resident memory by the documented shares, 448 MiB in all; its peak was 207 MiB in the one run of each mode that was read.

The very first run, before followers reported their memory, peaked at 1,012 MiB on one voter and 977 on another. After `FLUSHALL` a lone node kept 223 MiB resident, of which 75 were allocated. The rest is in the allocator's partly used pages, more on 32 cores than on 4. Collecting on each worker thread returned only 10 to 25 MiB, and was not kept. Instead, writes now stop 128 MiB below the machine's limit, not 64, and on any voter that must keep its data. The second run peaked at 931 MiB.
