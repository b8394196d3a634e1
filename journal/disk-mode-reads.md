# Asynchronous reads in disk mode

**Problem.** A disk-mode search ran on a pool thread, advised the kernel of its vectors and read them through the
page cache. That cost 850 to 950 µs more CPU time than memory mode on mpnet, and a thread switch for each read. A
cloud NVMe disk does 0.6 to 4M reads/s, so the cores would limit it. The goal was 100 µs, and 0.9 of fio's reads/s.

All figures are from a shared machine with a load average of 90 to 300 on 32 cores, and a shared disk. They come from
`scripts/measure_storage_modes.py`, with two cores for the replica and the page cache evicted every 100 ms.

## The interface

| Option | fio's CPU time for a read: loop device on tmpfs; disk | Outcome |
|---|---|---|
| io_uring | 3.7; 4.7 µs | Docker (moby/moby#46762) and containerd (containerd/containerd#9320) refuse it by default, so it would need a second path. |
| **Native AIO with direct I/O** | 3.2; 5.8 µs | Chosen. Docker's default profile allows it, and it costs about the same. |
| Advice, then `RWF_NOWAIT` | Not measured | Nothing signals that a page has arrived. |

The AIO crates that I found are bindings that need bindgen, or wrappers with a runtime or files of their own. `libc`
has the system call numbers, so `disk/src/kernel_queue.rs` makes the four calls itself.

A search already had a stack of its own for [holders](vector-holders.md). `visit_vectors` now suspends it for the disk
too, so the resolve step, returned vectors and a disk-mode holder needed no code. Blocking callers keep the old path.

## Keeping the page cache

Direct reads never fill the cache. On this disk that would cap a replica at about 4,000 searches/s, even if its whole
file fits in memory. So a batch first asks `mincore`, and some misses fill the cache on a blocking thread.

- One batch in 64 fills it, which finds frequent queries without knowing the cache's size.
- At that rate a small file would take minutes to get warm. A file of up to half of the memory is therefore filled by
  every miss, until the fills add up to its size. A benchmark that evicts the cache sees the old cost until then.
- `mincore` for every vector was 4.9% of the CPU time. Stopping after four misses in a batch made it 2.3%.

## A full device queue

`RWF_NOWAIT` keeps `io_submit` from blocking the event loop, and fails a read if the device's queue is full. **I expected
that to be rare.** With 32 searches on each loop it was the normal case, and the blocking fallback was a fifth of the profile.
The reads in flight are now bounded by the queue length in sysfs. On the disk, `catalog` at 400,000 × 768, two runs each:

| Bound, to the device's queue | Searches/s | CPU time for a search | Bytes read, in vectors for a search |
|---|---|---|---|
| **0.75** | 4,112, 4,201 | 216, 230 µs | 20 |
| 1.5 | 5,245, 3,296 | 315, 392 µs | 27 |
| None | 3,803, 3,670 | 417, 442 µs | 28 |

An adaptive bound was rejected unbuilt: a write that holds the inode's lock also refuses reads, and would shrink it for good.
On a loop device the bound has a price. Its one worker thread idles between batches, and searches reached 0.4 of fio's
reads/s, against 0.6 to 0.9 without the bound.

## Result

| Measure | Result | Goal |
|---|---|---|
| CPU time of a search with 19 reads, loop device on tmpfs | 195 to 209 µs | |
| Beyond memory mode at about that rate (127 to 132 µs); at its own highest rate (66 to 87 µs) | 65 to 80 µs; 110 to 140 µs | 100 µs |
| CPU time on mpnet with 47 reads, on the disk; memory mode | 630 to 660 µs; 210 to 225 µs | |
| Reads/s on the disk, to fio's, without writes | `catalog` 0.81, 1.14; mpnet 0.93, 0.68 | |
| The same on `text` under 3,000 writes/s, counting bytes; the first run still filled the cache | 1.27, 0.90 | 0.9 |

The first two rows combine separate runs. `io_submit` alone
takes fio's 3.2 µs for each read, so 32 reads use up the goal. Only fewer reads can lower that, and
[fine codes](fine-codes.md) need none. The disk's own rate varied from 73,000 to 109,000 reads/s between runs, so the last
rows need an idle machine. A RAM disk without a worker thread was not available.

## Peak memory of a sync

A disk-mode replica peaked at 1.22 to 1.24 times its steady state, at 250,000 × 768 on 32 cores. Its vector chunks are
written one at a time. The waiting connections counted as busy, so their number grew to 32, each with two buffers. With
at most six, three alternating runs peaked at 1.03 to 1.06, and took 0.9 to 1.1 s against 1.1 to 1.2 s.
