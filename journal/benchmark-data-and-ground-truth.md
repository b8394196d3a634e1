# Benchmark data and ground truth

## Problem

Recall has to be measured while 15,000 writes/s change the set, on 20 million vectors, and every
hit has to be checked. A truth file is valid only for the loaded set. Keeping all vectors in the
client costs 10 GB at 20M × 128, beside a primary and a replica of 13 GB each.

## Decision: every vector is a function of its row index

The client stores no vector. A write names a row, a document carries its row in the field `row`,
and the checker computes the vector again. A history then costs 8 bytes for each initial key.

That needs the same bits from a batch (the loader) and from a single row (the checker), on any
instruction set, because a history may be checked on another machine.

| Option | Outcome |
|---|---|
| A BLAS-style crate (`matrixmultiply`, `gemm`) | Not built. Neither documents a summation order that is independent of the batch shape, and a call packs the 160 KB of weights again, which would dominate a single row. |
| One fused multiply-add chain for each output, weights packed once, compiled for three instruction sets by `multiversion` | Chosen: 100 lines without `unsafe`. A test compares a batch with single rows bit for bit. |

A 128-dimension row costs 2.4 µs of CPU. `tanh` is a [7/6] Padé approximant, which vectorizes.

## The generator is as hard as the reference

Our own random numbers give another network and other centers, so the difficulty had to be measured.
Both at 1M × 128, hnswlib 0.8.0 with M = 16 and `ef_construction` = 200, 5,000 queries:

| | NumPy reference | `bench generate` |
|---|---|---|
| ef for recall@10 = 0.95 | 98 | 99 |
| Median local intrinsic dimension, 100 neighbors | 20.8 | 21.2 |
| Mean distance to the 1st and 10th neighbor | 0.638, 0.724 | 0.648, 0.734 |

## Ground truth under churn

Each sampled answer has its own position, so each has its own live set.

| Option | Cost |
|---|---|
| Stop the writes, then measure | Measures the graph after repair has caught up, which is the easy case. Rejected. |
| One scan for each position | 1,000 scans of the data. Rejected. |
| One matrix product of all versions by all queries; test a version's range of positions, and the filter, only when it beats a query's current tenth best | The test runs about K × ln(n / K) times for each query and thread, so it is free. Chosen. |

2M rows × 1,000 queries take 11.2 CPU-seconds, of which 4.8 generate the rows: 1.2 s on 16 busy
cores. Its top 100 agree with NumPy's on 99.999 of 100 keys on average; the rest are ties in `f32`.

## State lives on the server

The first plan kept the client's state in a file between commands. An interrupted run would have
made a 20M load useless. Instead, `bench load` stores the dataset's definition under one key, and
each later command begins by reading every document's `row`. The same scan after a run is the audit.

## Timers

A fixed-rate client on tokio would send up to 1 ms late, because its timers have that resolution,
and latency counts from the scheduled time against a 2 ms target. The driver therefore uses `ppoll`
with the thread's timer slack set to 1 ns, on a few connections for each thread.

## Two stalls of the client that looked like the server's

| Symptom | Cause | Fix |
|---|---|---|
| One pause of about 55 ms in each `bench search --rate` at 20M, which a second client did not see | Reading all keys frees a few hundred MB. mimalloc returns them to the kernel 4 s later, on whichever thread next frees a page, so the warm-up of 1 s did not cover it. `strace` of a run on 20M sparse keys showed a client thread in `madvise` for 50 ms, for 195 MiB. | Collect before clients start. The same trace then had no such call during the measurement. |
| None had been traced to it | Starting a node forked the client, because `pre_exec` rules out `posix_spawn`. A fork took 62 to 75 ms with 3 GiB resident, against 0.2 ms for a spawn, and blocks every thread that faults a page. It fell into each restart of a node, and grew with the history: 10 GB after an hour. | A hidden subcommand sets the namespace, cores and parent-death signal, then executes the server. It replaces the crate's only `unsafe` block, and a shell that `time-to-serve` had forked ahead of time. |

So the write delays that `bench faults` reported for a follower's return before this change include an
unknown share of the client's own stall. `bench record` starts no node and was not affected.
