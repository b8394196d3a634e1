# Vectors on disk

## Problem

At 300M × 768 the vectors are 920 GB, more than a spare machine's memory, and there is no room for a
second copy on disk either. They are read only to re-rank, about 16 to 40 random vectors a search.

## One file, two names

The checkpoint and the live table share a file, and either may outlive the other: a sync replaces
the store while the old checkpoint exists, and a checkpoint is discarded while its store serves.
Reference counts across two crates were the first idea. Hard links do the same with no code: the
table owns a name under `vectors/`, the checkpoint one under `checkpoint/`, and each removes its own.
A table that was not restored gets a random file id, so it cannot write into an older checkpoint.

## Writes

A vector may reach the file only after its record is durable; otherwise a power loss leaves a slot
that no redo repairs. A read replica fsyncs lazily, and a follower may apply before its own fsync.

| Option | Outcome |
|---|---|
| Wait for the fsync, then `pwrite` in `apply` | Not built. A 3,072-byte vector covers parts of blocks, so a cold write first reads one or two. At the measured 100 µs a read, 10,000 vectors/s leave `apply` no time. |
| Keep changes in memory until the next checkpoint | Not built: 160 GB an hour |
| A 64 MiB buffer, flushed every 200 ms after the log's fsync | Chosen. How it is flushed is in [Redo and following](disk-mode-writes.md). |

## Reads

Each slot has a 4-byte checksum in memory. It keeps the digest current without reading the old
vector, and lets every disk read be verified. A mismatch may be a race with slot reuse, so the read
is repeated with the slot locked, past the page cache, before it counts as damage.

Cold random reads of 3,072 bytes in batches of 16 (`examples/measure_vectors.rs`; fio in the same
run), in vectors/s:

| Method | 1 thread | 8 threads |
|---|---|---|
| Direct `pread`, one at a time (fio) | 9,700 | |
| Direct io_uring (fio) | 44,700 | 100,400 |
| `POSIX_FADV_WILLNEED` on the batch, then `pread` | 65,700 | 106,000 |

We expected to need io_uring. The advice call reaches the disk's limit too, works where containers
forbid io_uring, and lets spare memory act as a cache (1.0M vectors/s on 8 threads when warm).

Trying each read with `RWF_NOWAIT` first, and advising only after a miss (903512d), halves the system
calls of a cached batch. Alternating runs on 8 threads, in vectors/s:

| Variant | Cold | Warm |
|---|---|---|
| Advise always | 93,800, 98,900 | 1.21M, 1.29M |
| Try first | 90,300, 73,800 | 1.60M, 1.62M |

It lost every cold run, an earlier one too (93,100 against 83,600). Data that fit in the page cache
belong in memory mode, so cold wins and the variant was removed.

## A false alarm about write amplification

A disk-mode primary's `write_bytes` climbed to 5.2 times its log. Appended runs of vectors are cached
in large folios, and the kernel accounts a whole folio when one block of it is dirtied. A test that
rewrote 16 MB in such folios was charged 2,013 MB while the device received at most 45 MB. The
flusher then evicted long runs once they were durable, and the ratio read 2.7, in a shorter run with
less slot reuse. Direct writes have since replaced both.

## Result, 1M × 768 under 5,000 writes/s

Three runs with the try-first variant, the cache dropped every 100 ms, on a loaded machine:
3,100–3,550 searches/s against 22,600–72,800 in memory mode. At 25 reads a search that is 87,000
reads/s, where fio reached 90,100 in the same run. The disk is the limit, so only fewer re-ranked
vectors or a faster disk can help.

## Short vectors

A vector under 128 bytes has no code, so planning read thousands of them from the file for each insert:
17 times slower than in memory mode at 16 dimensions. Such a vector is hardly larger than a code, so
disk mode now keeps these tables in memory. A cache of a table's first rows, for the time before it
has codes, was not built: that time ends at 1,024 vectors.

## Why a sync is slower than a raw write

Direct writes of 1.5 MB from 32 threads, in GB/s, three alternating runs on a busy machine:

| Buffers and order | Rate |
|---|---|
| Huge pages, sequential | 2.7, 2.5, 2.5 |
| Huge pages, 64 interleaved ranges as in a sync | 3.7, 3.7, 2.3 |
| Scattered 4 KiB pages, the same order | 1.3, 1.8, 1.0 |

Small pages halve the rate, which matched the miss of 1.8 times. It was still a wrong guess: the
process's memory map showed that the allocator already backs these buffers with huge pages.

At 8M × 768 the redo mattered too. Three syncs under 15,000 writes/s received their 27 to 29 GB in 11,
20 and 24 s, and then redid the backlog in 0.8, 29 and 5 s. We suspect slot reuse, which makes each
vector a random read and write behind a 64 MiB buffer, on a disk that two nodes share.
[Redo and following](disk-mode-writes.md) confirms and fixes that.

## First result, 6M × 768 under 15,000 writes/s

Memory is 407 to 421 bytes for each vector. The two speed targets that looked close at 1M are missed:

| Run | Raw write | Transfer | Redo | Searches' reads/s | Idle disk's reads/s |
|---|---|---|---|---|---|
| 1 | 9.5 s | 19.1 s | 8.0 s | 65,000 | 92,800 |
| 2 | 16.5 s | 18.8 s | 4.0 s | 30,000 | 98,000 |
| 3 | 7.3 s | 23.6 s | 8.6 s | 50,000 | 74,300 |

A memory-mode replica received the same bytes in 3.2 to 3.9 s, so the disk is the limit. The raw
figures flatter it: they are taken without the primary's log and checkpoints, which share it, and
without the replica's own 10,000 vector writes/s. The raw write also varied by a factor of 2.3. A run
with a separate disk for each node would show how much of the miss is the product's.

## What limits searches

With the primary's files in memory, the device's counters answered that. Under 64 closed-loop
connections its queue held 250 of 256 requests, and event loops were never involved: disk-mode
searches run on the pool. Without writes the device did 0.88 to 0.98 of fio's reads/s, at 1M and at 6M.
Three things separate searches from fio on an idle disk:

| Cause | Size |
|---|---|
| The replica's own 6,000 to 11,000 scattered writes/s. fio's writes are 0.5 to 0.7 as fast as its reads. | 10 to 30% |
| A cached read of 3,072 bytes covers 1.5 pages on average | Under 10% |
| The measurement drops the page cache every 100 ms, also of pages that were just prefetched | 2 to 5% |

Direct or asynchronous reads could win only the second row, and would give up the cache. So the script now
also runs fio while the replica follows the writes; that is the limit for a search under writes.

The profile showed two faults of our own, neither of them in the reads. A search examines every vector
that was written while it ran, about 200 at a latency of 20 ms:

- It prefetched them from the disk although they were in the write buffer. It no longer does, and a
  vector now stays in the buffer for at least 200 ms unless the buffer is half full.
- It looked them up under the buffer's one lock, which `apply` took for each vector. That lock was 60% of
  the applier's context switches, and a saturated replica fell behind by 1 to 4 s. We first blamed the
  flusher, but timing it showed that the buffer never filled. With 64 partitions (cc21be8), by itself,
  the highest lag in a pair of runs was 30 ms against 1,817 ms, at 2,800 against 2,100 searches/s.

At 6.6M on 32 cores, searches then made 44,800, 55,500 and 52,700 reads/s where fio beside the writes made
51,400, 56,600 and 48,500: 0.87, 0.98 and 1.09. Against the idle disk they are 0.49, 0.79 and 0.63, so the
searches are no faster than before; what changed is that the replica keeps up and that the limit is known.

## Reading fewer vectors

A search reads 23 vectors at 1M and 29 at 6M, of which 10 are the results. We simulated the re-ranking
on 300 queries with the exact 400 nearest as candidates. Cells give the reads that find 99.5% of the
true ten.

| Code | Bytes | Catalog, 1M × 768 | Real, 60,594 × 768 |
|---|---|---|---|
| 120 components of 4 bits (chosen for the catalog) | 64 | 16.3 | 107 |
| The same, one read at a time instead of half of the rest | 64 | 16.5 | 72 |
| The same, plus the norm outside the subspace | 68 | 16.6 | 139 |
| 120 components of 8 bits | 124 | 11.1 | 99 |
| 248 components of 4 bits (chosen for the real data) | 128 | 13.0 | 16.8 |
| 248 components of 8 bits, plus that norm | 256 | 10.2 | 15.8 |
| 504 components of 4 bits, plus that norm | 260 | 12.1 | 11.8 |

A second, 8-bit code looked like the answer on the catalog: a third fewer reads for 60 bytes. On real
embeddings it saves 6%, because their error lies outside the subspace. It would improve the benchmark
and not the product, so it was not built. A longer code helps both by a quarter for 130 to 200 more
bytes and a second table to compute in every sync. That is the design to try next.

The rest of the gap, 23 against 16, is the re-ranking margin of about three standard deviations, which
is tuned for memory. A narrower one on disk would make nodes at one position give different answers,
which the product promises not to do.

## Scans

Replacing a quantizer encodes 16 stored vectors for each insert, inside `apply`: 168,000 reads/s at
15,000 writes/s, more than the disk's random reads. Nearby ascending slots are now prefetched with one
request. One thread scanning 95% of 100,000 cold slots, three alternating runs:

| Prefetch | Vectors/s | Disk requests |
|---|---|---|
| Each vector | 96,000, 100,000, 100,000 | About 72,000 |
| Each run | 165,000, 164,000, 170,000 | About 4,500 |

A variant that also prefetched the first vector of a batch seemed to slow random reads by 5 to 20% in seven
pairs of runs. We did not find out why, and kept reading that vector directly.
