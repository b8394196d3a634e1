# Fine codes

**Problem.** At 300M × 768 the vectors are 920 GB. A smaller machine needs a fast disk or a holder for the last step of
every search. `COMPRESSION SQ4` should do without both, at 800 bytes a vector and 0.9 of memory mode's rate, and keep P5.

## What is encoded

`experiments/fine_code_designs.py` re-ranks the exact 100 nearest neighbors of 1,000 queries, at 4 bits for each dimension.
Cells give recall@10, and the error of a distance.

| Code of | mpnet, 250,000 × 768 | MiniLM, 500,000 × 384 |
|---|---|---|
| The rotated vector | 0.961, 0.60% | 0.950, 0.90% |
| The same, less the mean | 0.963, 0.57% | 0.950, 0.84% |
| The residual of the traversal's code, equal steps | 0.983, 0.24% | 0.983, 0.25% |
| **The same, with steps that grow by a cubic** | **0.984, 0.22%** | **0.986, 0.23%** |

I hoped for the first row, which needs no training and never changes. It leaves nothing for the graph's own misses.
A quantizer of its own, with bits allocated by eigenvalue, was not built: it needs a second training and replacement, and
a 768 × 768 product for each query. The product's `FLAT` search on 100,000 mpnet vectors measures 0.984 and 0.23% for `SQ4`,
and 0.998 and 0.018% for `SQ8`, at 220 to 370 ns a vector on an overloaded machine.

The stored norm is chosen so that a vector is at distance 0 from itself. The error is then `2 (q − x) · e`, which shrinks
for near-duplicates. With the true norm it would be `2 q · e`.

## A new quantizer

A residual depends on the quantizer. A second table of fine codes during a replacement would be 127 GB more at 300M, on
the machine that chose compression for lack of memory. So fine codes are replaced in place, behind the recode cursor.

A running search can then meet a fine code of another quantizer, or half of one. Each row has a checksum over its slot,
its quantizer and both codes, which the search compares on a private copy (15% of the time of a `FLAT` scan). On a mismatch it
encodes the vector again under its own quantizer. Only then does a remote replica ask a holder.

That checksum also replaces a digest of their own. The code digests cover the codes, and `verify` checks every row against
its code. A third digest would make the primary encode each insert twice more. The price is that two nodes with different
arithmetic would not notice it; tests compare the instruction sets instead.

A checkpoint holds no fine codes. They would triple the sections that every checkpoint rewrites, and a restore reads the
vectors anyway.

## Keeping P5

No effort makes up for a code's misses beyond some point: on random vectors the neighbors' distances differ by less than
the error. Each probe therefore also orders its 30 true neighbors by fine codes, and those misses are added to every level's.
If four more levels cannot reach the target, the calibration record turns fine codes off for that field.

The first version turned them off as soon as the mean was below the target. On mpnet the estimate was 0.973 with a standard
error of 0.003, where the benchmark measured 0.984, partly because the sum counts some misses twice. A fleet of remote
replicas would have flipped to its holders by chance. Either change now takes one standard error.

## Result

mpnet, two cores of a shared machine, three alternating runs of `scripts/measure_storage_modes.py`, no writes.

| Replica | Bytes for each vector | CPU time for a search | Recall |
|---|---|---|---|
| Memory | 3,416 | 215, 225, 210 µs | 0.989 |
| Remote, `SQ4` | 744; 755 to 764 under writes | 214, 279, 206 µs | 0.982 |
| Disk, `SQ4` | 748 | 248, 208, 215 µs | 0.982 |
| Disk | 348 | 779, 628, 657 µs | 0.989 |

**On `text` the rate misses its target.** At 300,000 × 768 under 3,000 writes/s, calibration estimated 0.976 at level 9, three
above memory mode's, and a search took 594 and 627 µs against 286 and 233. The benchmark measured 0.983 to 0.986 there, and
0.987 in memory mode. With the codes' misses, the default target of 0.97 leaves the graph about 0.01, less a standard error. I did
not find out how much of the gap between estimate and benchmark is double counting, and how much is the benchmark's
frequent queries. Probing with fine distances at every level would remove the first.

`bench faults --faults 16 --no-partitions --rows 20k --dimension 256 --write-rate 1500 --compression sq4` found no violation.

## Against asking a holder, during a sync

Fine codes in the first stage are the alternative to the [two-stage sync](two-stage-sync.md)'s remote distances.
`bench time-to-serve --distribution text --rows 200k --dimension 768 --link-mbit 500 --write-rate 1000 --search-rate 500`, with and without
`--compression sq4`, alternately. The last three rows are from remote replicas of mpnet under 1,000 writes/s.

| | Distances from a holder | Fine codes first |
|---|---|---|
| Bytes sent before serving | 51 MB | 137 MB |
| Time-to-serve, to a raw copy of 10.4 s | 0.088, 0.088, 0.090 | 0.228, 0.228, 0.227 |
| All vectors local | 1.14 in each run | 1.27 to 1.28 |
| Search latency until then, median; p99 | 7.7 to 9.2; 13 to 21 ms | 3.7 to 3.9; 9 to 11 ms |
| Searches/s on two event loops | 6,100, 6,400, 6,600 | 5,900, 9,200, 10,500 |
| The replica's CPU time for a search | 300, 289, 277 µs | 321, 224, 208 µs |
| The primary's, with its share of the writes | 83, 82, 76 µs | 18, 10, 8 µs |

The first run with fine codes had a higher effort. Fine codes first take 2.6 times as long to serve, and miss the target of
0.15. Afterwards they search faster and need no holder: at 2,000 searches/s on the overloaded machine, two of three
syncs with a holder fell behind, and one of three with fine codes. They would also change the answers of an index that asked for
exact distances. So remote distances stay the default, and `COMPRESSION` is for replicas that never get the vectors.

## A remote replica without compression

On `text` at 150,000 × 768 it used 345 bytes for each vector after the load, and 354 to 360 through 600,000 writes of turnover.
The 617 of an earlier run, on data of rank 8, did not recur. At 50,000 vectors and 12,000 writes/s, free slots took it to 385.
Its resident memory levels off about 200 MB above that, whatever the vector count.
