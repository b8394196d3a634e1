# Checkpoints

## Problem

A checkpoint of 300M × 768 is 100 GB of documents, labels and links, and 920 GB of vectors. Disk
writes must stay within 4 times the log's bytes, clients must not notice, and a restart should take
about as long as reading the files.

## When to write one

A fixed interval or log size cannot work: the cost grows with the data and the write rate does not.
So a checkpoint starts when the log has grown by a fraction of the bytes that it would write, which
bounds the ratio by construction.

Dirtiness is tracked per 4 KiB block, not per slot. A slot bitmap would understate the cost by 8
times for 512-byte vectors, and writing whole blocks from memory needs no read.

The first factor was 2 checkpoint bytes per log byte. On paper, at 300M × 768, a scattered
vector dirties about 1.6 bytes per log byte, so the log would grow to 250 GB between checkpoints. A
factor of 2.5 gives 110 GB and still stays under 4 in all. Both figures are computed, not measured.
Measured at 200,000 to 300,000 × 768 over 120 s: 2.7–2.9 bytes per log byte.

## Pacing

A rate limit needs a number that suits the disk. Sleeping in proportion to the time worked does not.
Back-to-back checkpoints under 15,000 writes/s and 4,000 searches/s, p99 in ms, alternating runs:

| Pacing | Search, without | With | Write, without | With |
|---|---|---|---|---|
| Sleep 1× (02337e4), 2M × 128, 16 cores | 5.8, 1.1, 0.8 | 1.8, 2.0, 1.4 | 36, 24, 25 | 33, 261, 27 |
| Sleep 3×, 1M × 128, 12 cores, busier machine | 4.1, 5.5, 6.4 | 5.2, 6.7, 5.6 | 95, 92, 106 | 81, 107, 60 |

The two rows had different baselines, so they do not isolate the gain of the change, and the second
baseline is high enough to hide an effect of 1 ms. A third series, with the machine at load 145, had
search p99 up to 1.4 s without any checkpoint and 0.9 s with one, and says nothing. We did not find
the cause of the 261 ms run. Removing old files is a suspect, since the file system discards
synchronously, so they now shrink by 16 MiB a step instead of 64.

Sleeping in proportion to wall time was wrong for scattered blocks: a 4 KiB write is all latency and
loads nothing, and 230 MB of them took about 4 s. A write is now charged in proportion to its size.
One write in flight still limits scattered blocks to about 60 MB/s on this disk.

## Falling behind the log

Pacing by time alone ignores the log, which cannot be purged until the checkpoint ends. During a bulk
load on a busy machine a paced checkpoint wrote 60 to 75 MB/s. On paper, a load of 150M vectors would
then have needed 35 GB of log, and more than the disk had. The writer now skips its sleep while it has
written less than 2.5 bytes for each log byte since it began, so it aims to end before the next
checkpoint is due. PostgreSQL's `checkpoint_completion_target` has the same purpose. A steady 15,000
writes/s at 128 dimensions needs only 30 MB/s and stays paced.

The reserve for the next checkpoint also stayed in force after that checkpoint had allocated its
files, so writes needed room for three copies of the sections. It is now reduced by the old sections
meanwhile. With both changes the load of 150M × 4 never saw `OOM` on a disk with about 77 GB free. Its
directory held 47 GB at 130M during a checkpoint, and 29 GB at the end. We did not measure the two
changes separately.

A fault run showed a third mistake. The schedule counted log entries that the store had not applied,
so a node far behind its log wrote a checkpoint every 1 to 3 s and could purge almost nothing.

We suspected a checkpoint's buffers of a donor's growth by 338 MB. They measure 10 MB. At 20M, a
donor grew by 259 MB without checkpoints and by 230 MB with them, so the growth belongs to the sync.

## Restart

Threads beyond the core count read directly into final memory, with the sections interleaved so that
documents keep the cores busy while vectors keep the disk busy. 20M × 128, 14.0 GB, 16 cores, seconds:

| New shard count | Read into reused buffers | Read into fresh memory | Restart |
|---|---|---|---|
| 48 | 2.74 | 3.87 | 4.89 |
| 4 | 2.63 | 3.60 | 5.04 |
| 24 | 3.32 | 4.09 | 4.86 |

We expected rehashing to dominate. In a profile at 2M, 71% of the CPU time was the kernel clearing
fresh huge pages, 8% computing codes, and about 4% documents. Verification adds 0.48 s at 20M.

A saturated disk also delayed consensus, whose reads of the last log entry queued behind the restore:
leadership came up to 0.3 s after the load. The log now caches its tail when it is opened, and the
wait is 2–4 ms at 20M, where the longer load would hide much of it anyway.

## Backups

A backup could be a restored and verified copy, but that needs a second store in memory. It is a
checkpoint with its own vector file plus the log through one position, so the ordinary start-up code
restores and verifies it. Hard links would be faster, but the vector file is overwritten in place.
