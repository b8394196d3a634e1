# Redo and following in disk mode

## Problem

After a sync of 6M × 768 under 15,000 writes/s, a disk-mode replica's redo took 0.2 to 0.5 times as long
as the transfer, and up to 1.5 times at 8M. The backlog grows with the transfer, so that share stays at
300M, where the target allows 0.3 for everything beyond the raw write.

Under churn a new vector reuses a freed slot, so it is a random write. The disk is one virtual queue that
serves about 75,000 to 100,000 requests/s of any kind, and the flusher (before a8c0895) wasted them:

1. It wrote through the page cache, so each vector first read one or two blocks.
2. It called `fdatasync` after every 170 vectors, so reads, writes and flushes never overlapped.
3. It wrote every vector of the backlog, although a chunk that was copied late already holds the
   earlier ones.

## Options

fio, random writes of 3,072 bytes, on a busy machine:

| Method | Writes/s |
|---|---|
| One direct write at a time | 8,300 |
| 16 threads | 36,400 |
| Asynchronous, depth 64 | 44,000; 34,000 to 72,500 at depth 128 in later runs |

| Option | Outcome |
|---|---|
| Sort the whole backlog by slot and write it in one pass | Not built. Freed slots are 2.5% of the file, so few writes would merge, and a flush is sorted already. |
| Keep the backlog in memory and serve before it is written | Not built: about 40 GB at 300M |
| io_uring | Not built. Threads come near fio's asynchronous rate, need no `unsafe`, and work where containers forbid io_uring. |
| **Direct writes of whole sectors from scoped threads** | Chosen. 3,072 bytes are six sectors, so there is no read. Other lengths read their sectors first, on the same path. |
| **No `fdatasync` before the checkpoint** | Chosen. The log is kept until then, and direct writes leave no dirty pages to bound. |
| Skip a record that precedes its chunk's copy | Not built. It needs each chunk's lower bound on the wire and in relays, and does nothing for a restart. |
| Skip a write whose checksum the slot already has | Wrong. One in 2^32 changed vectors would stay stale with a matching digest: once in about 700 syncs at 300M. |
| **The same with a second CRC of another polynomial** | Chosen (6348563), for 4 more bytes a slot. It covers only the bytes that a slot was imported with. |

Before Linux 6.5, ext4 runs direct writes of partial blocks one at a time, which on a network disk
would be far worse than the old design. There the sector is taken to be 4,096 bytes.

The thread count first followed the flush's bytes, one thread for each MiB. Behind a full queue of
searches' reads a write takes about 6 ms, so a flush would have lasted 2 s and filled the buffer. It now
follows the number of writes, 64 for each thread, and such a flush lasts 0.35 to 0.6 s.

## Gains

6M × 768, with the primary's files in memory. Changes are the workload's writes, of which 70% store a
vector.

| Changes/s | Before | Direct writes alone | And skipping |
|---|---|---|---|
| Redo after a sync | 45,000, 50,000 | 78,000, 99,000 | 131,000 to 298,000 in nine runs; 55,000 and 74,000 while the host was slow |
| Redo after a restart, 0.3M to 0.4M changes | 70,000 | 165,000 (at 1M, against 106,000) | 849,000 |
| The same, 1.1M changes | | | 302,000 |
| Following a backlog while serving, 0.3M to 0.4M changes | 52,000 | | 92,000 |
| The same, 1.1M changes | | | 87,000 |

Following makes 34,000 to 39,000 disk writes/s, where fio made 34,000 and 53,000 on the same file. The long
restart is slower than the short one because its log overwrites slots twice, and only an unchanged slot
is skipped. Memory is bounded by the 64 MiB buffer, so no cost per change depends on the backlog's length.

## What it costs

A direct write evicts its page, so a vector that is read soon after its flush misses the cache once. A
disk-mode primary with all of 200,000 × 128 cached read about 3,000 pages/s under 15,000 writes/s, against
450 before. Its write p99 was 20 and 33 ms against 20 and 27 ms, with other changes to the write path in
between. In a closed loop on three other machines with loop-device disks, the loss is clear: 22,000 to
30,000 writes/s against 34,000 to 45,000 before (0.59 to 0.68, six alternating pairs at 400,000 × 128),
with 4 to 6 times the disk reads. In a fault run such a voter, as primary, fell seconds behind 15,000 writes/s
for about 55 s.

This is a regression for a primary whose vectors fit in the page cache. We accepted it, because such data
belong in memory mode and a larger table gains little from a cached page. The design to try next writes
through the cache when the page is already there, which needs no read either.

Accepting it was wrong. `bench faults --faults 30 --rows 50k --seed 401` then failed: a rebuilt disk-mode voter,
which plans its own links, did not catch up with 15,000 writes/s in 120 s. Side by side, the fault took 36 and
48 s before the direct writes and over 100 s with them. A node that plans links now prefetches each run after
writing it, which costs the one read that the cached writes had cost. The same command then passed, with 75 s
for that fault, and a cached primary did 0.90 and 0.84 of its old rate in two pairs at 200,000 × 128 on
another machine. So part of the loss remained.

## Writing through the cache when the page is there

The flusher now asks `mincore` whether a run's pages are cached or past the end of the file (35db258). If so, it writes
through the cache, which needs no read, and starts the writeback at once so that a checkpoint's `fdatasync` stays short.
Other runs are written directly as before. The prefetch after each write is gone, and the planners no longer know of it.

| Way to ask | Verdict |
|---|---|
| A read with `RWF_NOWAIT` | It starts to fetch the page that it misses, which is the read to avoid. |
| **`mincore` on a mapping that is never accessed** | Chosen. A wrong answer costs one read or one eviction, never a byte. |

Mixing the two kinds of write has one hazard. During a direct write a reader can cache the page's old bytes, and the
kernel drops that page afterwards only if it is clean. So a flush finishes its cached writes before it starts a direct
one. A test mixes both kinds on shared pages, with a concurrent reader, and compares the cache and the disk with a model.

A cached disk-mode primary in a closed loop, 200,000 × 128, 8 busy cores, three alternations:

| Flusher | Writes/s | Disk reads in 5 s | Disk writes, to the log's bytes |
|---|---|---|---|
| The tag `baseline`: cached writes and `fdatasync`, with an older planner | 16,400 in each | 7 MB | 3.0 |
| Direct writes, then a prefetch | 24,800, 28,800, 24,400 | 201 to 258 MB | 1.8 |
| **Cached where present** | 30,800, 33,000, 28,800 | None | 3.3 to 3.6 |

That is 1.14 to 1.24 times the rate, which recovers the loss of 0.84 to 0.90. The price is a whole page on the disk for
each cached vector, which doubles the disk writes at 128 dimensions.

## The transfer

With the primary off the replica's disk, the device's queue held 10 to 20 writes throughout and 30% of the
CPU was idle: the disk is the limit. The size of a write matters little. Direct writes to a new file, in GB/s:

| Writes | Three alternating runs |
|---|---|
| 4 MiB in order, 16 threads (the raw write) | 2.76, 2.73, 2.57 |
| 1.5 MiB in order | 2.37, 2.34, 2.18 |
| 1.5 MiB in random order, as a sync's chunks | 3.24, 2.62, 2.38 |
| The same on 4 threads | 2.51, 1.98, 2.40 |
| 384 KiB in random order | 2.19, 1.71, 1.96 |

A sync also writes 4 to 5% more than the raw write, for dead slots, and 2% for the log.

## Result

6.6M to 6.9M × 768 on 32 cores under 15,000 writes/s, each sync just after a raw write, in seconds:

| Raw write | Transfer | Redo | Time-to-serve | Ratio |
|---|---|---|---|---|
| 6.4 | 9.6 | 0.8 | 10.5 | 1.66 |
| 7.5 | 11.4 | 1.4 | 13.0 | 1.72 |
| 3.8 | 9.6 | 0.9 | 10.6 | 2.79 |
| 11.6 | 13.1 | 3.6 | 17.2 | 1.48 |
| 11.8 | 13.3 | 3.2 | 18.9 | 1.61 |
| 8.5 | 9.2 | 0.7 | 10.0 | 1.18 |

The target of 1.3 is missed in five of six runs. The old flusher's runs took 12.7 and 14.7 s at 6.3M on 16 cores,
against 10.9 to 11.5 s in alternation; all of that gain is the redo. The rest is in the transfer, although
the device's queue is full throughout. Without a write load, one sync took 7.4 s, which is the median raw write's rate. So the write load
slows the virtual disk itself. We suspect that the host's I/O thread competes with our busy cores, which the
raw write does not face, but we did not measure that. Rewriting each buffer just before its write, as a sync
does, made no consistent difference.

## Where the rest goes, and larger chunks

A trace of the device at 6M, one sample a second, showed 26 writes of 1.5 MiB in flight from the first second to the last, at 1.9 to
2.6 GB/s. The raw write, with 15 writes of 4 MiB, ran at 2.5 to 4.2 GB/s. Four causes were tested without the product:

| Guess | Test | Result |
|---|---|---|
| The log's fsyncs flush the host's cache, which the raw write never does | The raw write with an fsync every 200 ms, three alternations | 2.8 to 3.0 GB/s against 2.5 to 3.0: wrong |
| Busy cores slow the host's I/O thread | Those runs had 11 busy cores; the next rows had none | No visible difference |
| Buffers that another core has just written, or random order | 3 GB for each pattern, four rounds | 2.86 against 2.93 GB/s; 2.27 and 2.92 against 2.46 and 2.65: wrong |
| The size of a write | The same rounds | 2.3 to 2.9 GB/s at 1.5 MiB, 2.8 to 2.9 at 4 and 6 MiB: about 12% |

So we raised `MAX_CHUNK_BYTES` from 2 to 8 MiB, which gives writes of 6 MiB at 768 dimensions. Three runs of each build, alternating in the first row:

| | 2 MiB | 8 MiB |
|---|---|---|
| Disk-mode time-to-serve | 10.4, 10.6, 9.8 s | 9.7, 9.2, 8.0 s |
| Ratio to the raw write | 1.42, 1.64, 1.47 | 1.13, 1.33, 1.43 |
| Memory-mode time-to-serve, without writes | 2.6, 2.5, 2.5 s | 8.1 (first use of that memory), 3.4, 3.2 s |
| Donor's growth (limit 256 MB) | 139, 97, 75 MB | 405, 223, 206 MB |

Disk mode gains 6 to 18% and still misses twice. Memory mode loses 30%, and the donor passes its limit. The chunks stay at 2 MiB.
Joining four chunks on the receiver would give the gain without those costs. It was not built, because a chunk would then count as
loaded, and be offered to relays, before it is in the file.

A typical ratio of 1.5 is therefore about 1.04 for dead slots and the log, 1.12 for the size of a write and 1.14 for the redo, which leaves 1.13 unexplained.
