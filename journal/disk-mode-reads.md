# Asynchronous reads in disk mode

**Problem.** A disk-mode search ran on a pool thread, advised the kernel of its vectors and read them through the page cache. That cost about 900 µs more
CPU time than memory mode, and a thread switch for each read. A cloud NVMe disk does 0.6 to 4M reads/s, so the cores would limit it. The goal is 150 µs.

## The interface

Commit 7eba2d3 compared these, and its choice stays.

| Option | fio's CPU time for a read: loop device on tmpfs; disk | Outcome |
|---|---|---|
| io_uring | 3.7; 4.7 µs | Docker and containerd refuse it by default, so it would need a second path |
| **Native AIO with direct I/O** | 3.2; 5.8 µs | Chosen. `disk/src/kernel_queue.rs` makes its four calls, because the crates that wrap them bring a runtime or need bindgen. |
| Advice, then `RWF_NOWAIT` | Not measured | Nothing signals that a page has arrived |

A search already has a stack of its own for [holders](vector-holders.md). `visit_vectors` now suspends it for the disk too, so returned vectors and payload needed no code.

## Changes from that commit

| There | Now | Why |
|---|---|---|
| Other threads read through the page cache | They borrow a kernel queue, and wait once for their batch | A holder on disk and the planner get the same saving |
| A blocking thread repeated a refused read | The search starts again on the pool | No second mechanism, and no thread that can fail to start |
| A blocking thread filled the cache | The job gives advice after its direct read | One batch in 64 is read twice |
| A CRC checked every read | A cached copy is checked by its fingerprint | A stale page can have an equal CRC. A direct read is never stale, and saves 2 µs of SHA-256. |
| The bound on reads in flight was for each file | It is for each device | Several tables overran the queue |
| "Fits the cache" meant half of the machine | It means the free memory within the cgroup | |

`RWF_NOWAIT` keeps `io_submit` from blocking the event loop, and fails a read if the device's queue is full. Without a bound that was the normal case, and a search took 420 µs
instead of 220. Direct reads never fill the cache, so a batch first asks `mincore`, for up to four vectors unless one is cached.

## Result

`scripts/measure_storage_modes.py` with the page cache evicted every 100 ms, on a virtual disk and a loaded machine. A search made 21 or 22 reads.

| | CPU time beyond memory mode |
|---|---|
| `text`, 150,000 × 768, at a load of 500 | 284 and 217 µs |
| 200,000 mpnet embeddings, at a load of 150, in a build without link-time optimization | 11 and 166 µs |

The goal is not shown. Earlier rounds, which still filled the cache, took up to 400 µs more. At fio's 5.8 µs for a read the floor is 125 µs, so only fewer reads can leave a margin, and
[fine codes](fine-codes.md) need none.
