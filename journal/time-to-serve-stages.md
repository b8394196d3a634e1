# Where time-to-serve goes

The first sections describe commit 07765e1, under 15,000 writes/s on a machine whose load average was
40 to 190 from other work. [The second pass](#second-pass) starts from them, and [the third](#third-pass) from that.

## Stages at 20M × 128

| Stage | Roofline | Loopback | 10 Gbit/s |
|---|---|---|---|
| Process start to manifest | A few round trips | 0.01 to 0.05 s | 0.03 to 0.06 s |
| Transfer, with rehashing, codes and digests | The raw copy: 0.9 to 1.5 s; 10.75 s | 3.3 to 4.2 s | 12.4 s |
| Renumbering | 160 MB of random reads: 0.02 s | 0.03 to 0.06 s | 0.03 to 0.05 s |
| Redo | 1M changes/s | 0.05 to 0.09 s | 0.4 to 0.5 s |
| Verification | 2.6 GB of links at 70 GB/s: 0.04 s | 0.21 to 0.41 s | 0.30 to 0.33 s |
| Total | | 3.9 to 4.5 s | 13.2 to 13.3 s |

**At 10 Gbit/s** the ratio is 1.23, not 1.15. The snapshot is 5 to 7% larger than the raw bytes,
because dead and free slots are copied (the vector digest covers every slot) and each node has a label
and a state byte. The stream takes 1%, the link idles for about 5%, and redo and verification add 7%.

**On loopback** the receiver's CPU is the limit. Shares of its samples in a profile:

| Work | Share | In the raw copy too |
|---|---|---|
| Zeroing fresh pages | 26% | Yes |
| Documents: parse, rehash, filters | About 23% | No |
| Codes (195 ns per vector) | 17% | No |
| Socket reads and chunk checksum | About 9% | Yes |
| Vector and link digests | About 7% | No |
| Copy from the chunk buffer | 3% | No |

The work is over twice the raw copy's, so a ratio of 2 needs cheaper codes and documents. Not tried:
8-bit inputs for the projection, which would halve its multiply instructions; and shipping the codes,
which would add 10% to the bytes on every real link to save CPU on a loopback.

## Verification

It runs after the last byte, so all of it counts. CPU per node, from profiles:

| Version | Labels | Links |
|---|---|---|
| Look up each document's label; check one row at a time | 175 ns | 115 ns |
| Digest of (node, document id) pairs, kept by each stripe; 16 rows transposed (0648f4e) | 48 ns | **300 ns** |
| The same with flat loops over 64 rows (7658ab1) | About 35 ns | 92 ns |

The label digest replaces a cache miss per document with a sequential scan. The transposed link check
was a wrong guess that I committed unmeasured: the compiler vectorized the loop over columns, with
gathers. At 20M, verification took 0.72 to 0.89 s with it and 0.21 to 0.41 s after the fix. Of the
remaining 92 ns, about 40 are 32 random reads of the bitmap of valid slots; in a microbenchmark,
gathers beat scalar loads (36 against 76 ns) and software prefetching made it worse (90 ns).

The next step would be to verify links while vectors are still arriving. It needs a redo of links
apart from the redo of vectors, and would save about 3% at 10 Gbit/s.

## A fault in the benchmark

The first 20M loopback runs took 5.6 and 6.6 s, and page zeroing was far slower than at 5M. The
benchmark warmed memory, measured the raw copy at once, and started the replica many seconds later.
I suspect that the host takes back free pages meanwhile. It now holds the warm memory until the
replica starts. The later runs include the verification fix, so the gain of this alone is unknown.

## Backlog

A replica was paused for 16 minutes early in its sync, while 1.14M changes were written. Once resumed,
it finished the same sync, and streamed and redid the backlog in 1.10 s. Its peak memory was 1.02
times its final size. Reading the log and redoing it alternate on one thread, and are not overlapped.

## Second pass

Profiles of a replica on 8 shared cores of a Zen 5, without writes. Wall times there vary by a factor
of two, so the unit is CPU time per vector, from 2 kHz samples.

### The shard count was not the cause

One run of 16 → 4 shards had taken 4.3 times the raw copy, against 2.1 to 2.5 for 16 → 48, and I
looked for parallelism that depends on the shard count. There is none: a store has at least 64
stripes, and at 20M the replica used 46 s of user time with 4 shards and 48 s with 48. What varies is
page zeroing: 0.7 s in one sync and 43 s in another of the same data. The host takes back free pages
every two seconds, and the raw copy is the best of three while a sync runs once. The benchmark now
frees its warm memory only 1 GiB ahead of the replicas. A real new machine pays for cold pages in the
raw copy too.

### CPU

| Change | Measured on | Before | After |
|---|---|---|---|
| Encode 8 vectors stage by stage, to overlap the sums and divisions | Encoding without the projection | 140 ns | 120 ns |
| Four vectors share the widening of each matrix entry | Projection | 140 to 170 ns | 100 ns |
| Documents: no sort, no `memcmp` for one word, no moves of fresh values | `load_chunk` and what it inlines | 105 to 155 ns | 90 ns |
| Build filter indexes per segment and field, after the documents | Filters, one TAG and two NUMERIC fields | 1,000 ns | About 200 ns |
| No search for repeated links; a label hash without a store-forwarding stall | Verification at 3M, wall time | 114 to 150 ms | 31 to 63 ms |
| All of the above | Replica's user time at 20M with those fields | 46, 48 s | 23, 29 s |

I expected the first row to halve that part. Each stage is longer than the reorder buffer, so little
overlaps. The projection was bound by `vpmovsxbw`, not by its multiplications; it is now within 1.4
times their roofline. 8-bit inputs would save at most 60 ns more, 5% of a sync, and change every code
and recall with it, so I left them.

Filters were 40% of the CPU in a case that the headline benchmark, which has no fields, never shows.
Each document touched one of 4,096 posting lists and two bucket arrays, all cold, because a stripe
moves between threads. A numeric index is now split at medians, with no full sort.

The counters of different stripes were small heap blocks in one cache line; one load took 16 ns per
document with 8 threads. They are now inline and aligned. A table is also filled in 64 ranges in
turn, because threads that fault on one huge page each zero their own. Neither gain could be
separated from the noise on 8 cores.

Chunks of 256 or 512 KiB, which stay in the L2 cache, changed the CPU time of both sides by less than
the noise. They stay at 2 MiB.

A repeated link is harmless, and the link digest already proves that the rows equal the primary's. The
graph's tests still look for one.

### Bytes

| Candidate | Saves at 20M × 128 | Verdict |
|---|---|---|
| **Links and labels with only the bits that they need** | 4.4% by arithmetic | Built. At 3M the donor sent 1.04 times the raw bytes in place of 1.11. |
| Dead slots | Up to 4% | Searches route through them, so their vectors and links are needed |
| Free slots | 0.4%, more just after a sweep | The vector digest covers them. Leaving them out changes the record format. |

### After the last byte

I meant to redo documents and links while vectors still arrive. A relay would then send rows and
documents that the redo has changed, under an id map that it has invalidated, and the store would need
two cursors. Before building that, I made the tail cheaper: the log is read ahead on another thread,
and verification is the shorter one above. At 3M and 6 Gbit/s, redo and verification now take 3% of the
time, which bounds what the overlap could gain. Not built.

### A backlog of 9 million

Pausing a replica also stops its stream, so that measures the download of the backlog. With
`--priority-queue` on a 188 Mbit/s link the stream goes first and the transfer takes 386 s, which
left 8.84M changes in the replica's log. It redid them in 16.3 s, on 8 cores of which the primary used
5. I suspected the disk, but a log in memory was no faster (1.1M changes in 2.8 s). The likely cause is
that each batch has several parallel phases, and each waits for its slowest thread. The rate on idle
cores was not measured again.

## Third pass

20M × 128 on 32 hardware threads of a Zen 5 that other jobs shared. The unit is CPU seconds of one sync,
from 500 Hz samples; 1 s is 50 ns per vector. The host's speed drifts by a third, so only differences
between rows of one profile, and pairs of runs, mean anything.

### The limit is the sum of both sides' CPU time

In a sync of 2.0 s, all but one or two threads were busy from the first chunk to the end of
verification. So overlapping stages could gain nothing on loopback, and only less work could.

| Work | Before | After | Roofline |
|---|---|---|---|
| Codes | 5.3 | 3.0 | 0.8: 256 `vpdpbusd` per vector, two per cycle |
| Documents, on both sides | 4.8 | 3.2 | About 1: two sequential passes |
| Packing, unpacking and importing links | 1.9 | 0.6 | 0.3: two passes over 2.6 GB |
| Copies to and from the chunk buffers | 3.4 | 2.2 to 3.5 | 0 |
| Checksums of chunks and vectors | 1.9 | 1.1 to 1.9 | 0.8: three passes in the cache |
| Renumbering and verification | 1.6 | 1.6 | 0.5: 640M reads of the L3 cache |
| Kernel: socket copies, page zeroing, timers | 11 to 12 | 9 to 11 | The raw copy pays these too |
| Both processes | 31, 32 | 24 to 27; once 31 | |

| Change | Gain by itself |
|---|---|
| 8-bit inputs for the projection, with integer sums after it (f1bdb41) | 175 to 125 ns per vector; 1,040 to 690 ns at 768 dimensions; none with AVX2 |
| Links are copied in bulk, packed in place and unpacked into a reused buffer (48d7117) | 1.3 s |
| Key tables are built after the last documents chunk (435ba88) | 1.1 s of 4.2; the totals of two alternating pairs did not resolve it |

**8-bit inputs** were rejected in the second pass for changing recall. They do not: on the same graph,
recall@10 at three efforts was 0.9734, 0.9734 and 0.9835 before and 0.9737, 0.9737 and 0.9830 after on
the real embeddings, and 0.886 and 0.903 against 0.889 and 0.905 on 3M synthetic vectors. The rounding
error is a fifteenth of a 4-bit component's. I expected 75 ns. The multiplications now take a third
of the time, and the rest is spread over seven short loops. The float sums had cost a quarter of the
old encoder, because their fixed order goes through memory; integer sums have no order.

**Links** were imported word by word, with a read of the old value for the digest. On a fresh page that
read is a page fault of its own. A chunk is loaded once, so the import now only writes.

**Documents** spent most of their time on a lookup that almost never finds anything: a key arrives
twice only if it was deleted and written again during the copy. A chunk now appends, and each stripe
builds its key table at the end, with a bitmap of seen hashes in place of most chain walks.

### What did not help, and what was left

| Idea | Result |
|---|---|
| Chunks of 256, 512 or 1,024 KiB, to stay in the cache | 24 to 27, 23 to 27 and 24 to 27 s in four alternating runs each on 16 cores, against 24 to 31 s. The donor's system time rose by a third, which cancels the rest. |
| Receive vectors straight into their table | Not built. It would save at most 1.2 s, 5%, but a stalled connection would then own its chunk, and no other could race it. |
| Send vectors straight from their table | Not built. A row that changes between checksum and send fails the chunk, so it needs a second path; the kernel would then take the cache misses of the copy that it saves. |
| Another congestion control on loopback | Not built. BBR's pacing timers cost 2 s in this virtual machine, but the raw copy pays them too, and no real link would gain. |
| Verification during the transfer | Not built. It moves 1.4 s of CPU time and removes none. At 10 Gbit/s it would save about 1% with 16 cores. |

### Replay

A saved log of 1.32M mixed changes at 3M vectors, read from disk on 8 cores, alternating:

| Version | Seconds |
|---|---|
| Before | 1.88, 1.70, 1.20 |
| Reused read buffers, and link edits partitioned in one pass (79be167) | 1.26, 0.93, 0.91 |
| The same without joining each partition's slices (3b86f2a) | 0.81, 0.95, 0.81, against 0.86, 0.84, 0.97 |

The second pass blamed the barriers between phases. In a profile of a replay at 20M, the cores were
idle for 57% of the time, and the reading thread spent half of the wall time zeroing a fresh 16 MiB
mapping for each read. Reuse cut that from 0.3 to 1.2 s, depending on whether the host had the pages, to 0.1 s.

Each task had also searched every delta for its range of slots. My first replacement interleaved the
slots in runs of 64, because new nodes get half of all edits and fall in one range. It was **twice as
slow**: 2.9 s of CPU against 1.5 s, three quarters of it on the prefetch instruction. The limit is page
walks, and a narrow range keeps the page tables in the cache. With up to 512 ranges, and a prefetch of
the edited word in place of its whole row, it takes 1.0 s.

A change now costs 2.9 µs of CPU, of which 1.3 µs are decoding, partitioning and applying its link
edits. Its 850 bytes would allow 2.4M changes/s from this disk.

Two real backlogs followed, each a sync on a slow link under 22,000 writes/s:

| Changes | Replica's cores | Machine | Replay |
|---|---|---|---|
| 11.8M | 8 | Load average 110, disk shared; not profiled | 26.6 s: 0.44M/s |
| 9.57M | 16 | Quiet | 6.83 s: 1.40M/s |

In the second, the cores were idle half of the time and the disk delivered 1.07 GB/s, where `dd` got
1.1 to 2.7. The reading thread still zeroed pages for 1.2 s, so some buffers escape the pool. Reading
several batches at once is the next step. On a machine whose cores or disk are taken, the target is missed.

### Results, and a raw copy that is no lower bound

Six syncs of 20M took 1.22 to 1.74 s, against 1.61 to 2.29 s in three runs before this pass, two of them
beside other jobs. Three of the ratios are below 1. The raw copy has 8 connections, so it uses 16
of the 32 threads, and its best of three varied from 1.10 to 1.77 s. I left it unchanged. The slowest
sync is 1.58 times the fastest raw copy. With three voters at 8M the raw copy ran at 12 to 16 GB/s, and
the ratio was 1.75 to 1.99: there, 0.1 s of start-up and tail is a sixth of the time.

At 10 Gbit/s the ratio was 1.20 and 1.16. The donor sent 3.6% more than the raw bytes, stream and headers
included, and redo and verification took 2.5%. The rest was the donor's pacing, which left the link idle for 10%.

### The first five seconds

Three earlier runs had given 81 to 89% of the later search rate. Nine more gave 76, 86, 90, 94, 99, 102,
106, 110 and 134%: mean 100%, median 99%. The four with a data directory, whose first checkpoint ran
throughout, are among the middle ones. Later windows of 5 s ranged from 90 to 114% of the rest of their run.

The 76% was at 20M and looked like a real ramp, from 60,000 to 87,000 searches/s over 8 s. I suspected
huge pages. In the next run, which was flat at 53,000, 95% of the replica's memory was in huge pages in
its first second and stayed so, it took about 1,500 page faults per second at most, and its CPU use
and profile were the same early and late. Lag p99 was under 8 ms, so there is no catching up. I found no
cost in the replica; that one ramp is unexplained, and the host, which took 2 to 3 cores as steal time, is my guess.
