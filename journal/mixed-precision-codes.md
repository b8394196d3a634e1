# Mixed-precision codes

## Problem

A code of 128 bytes held 248 principal components of 4 bits. On mpnet embeddings those miss 10% of the squared norm. The unknown angle of the
residuals was then most of an estimate's error, so a search read 33 to 40 full vectors for ten results, and the rarest queries hundreds.

## Options

NumPy, 750,000 package descriptions and 1,000 package names as queries. Each query's 300 exact neighbors are ordered by estimate, with a residual
cosine of 0.3. Cells are the recall@10 of the first 10, and the 99th percentile of the depth that holds all ten.

| Components × bits | Bytes | mpnet, 768 | MiniLM, 384 |
|---|---|---|---|
| 248 × 4, as before | 128 | 0.878, 36 | 0.914, 22 |
| 124 × 4 + 248 × 2, with one step | 128 | 0.887, 28 | 0.899, 24 |
| **120 × 4 + 240 × 2**, a step for each part | 128 | 0.891, 24 | 0.911, 21 |
| 112 × 4 + 264 × 2 | 128 | 0.899, 23 | 0.906, 22 |
| 180 × 4 + 120 × 2 | 128 | 0.894, 29 | 0.919, 19 |
| 240 × 3 + 120 × 2 | 128 | 0.878, 28 | 0.885, 24 |
| 376 × 4 | 192 | 0.931, 18 | 0.945, 16 |
| 120 × 4 | 64 | 0.656, 282 | 0.686, 257 |
| 56 × 4 + 112 × 2 | 64 | 0.737, 202 | 0.772, 134 |

The split hardly matters, so I took the one that suits the kernels: every byte has one component of 4 bits and two of 2 bits, at any code length.
A second step does matter, because the share of the later components varies from vector to vector.

## Two sums for the price of one

Two steps need two dot products, and the horizontal sum is a large part of a kernel. The query's weights are therefore scaled so that each dot
product is within 16 bits of a known origin for any code. The kernel adds `(head << 16) + tail`, wrapping, and one reduction yields both.

The upper 2-bit field is masked but not shifted, and its weight is divided by 4. With VNNI the upper half of a byte needs no shift either, in both layouts.

Nanoseconds on cached data at 768 dimensions (`code_kernels`, the best of 200 runs, one core of a loaded Emerald Rapids machine; reruns differed by up to 30%):

| Operation | AVX-512: uniform, mixed | AVX2: uniform, mixed |
|---|---|---|
| Estimate a code of 128 bytes | 4.6, 6.5 | 5.1, 7.3 |
| The same in a block of 16 | 2.0, 2.6 | 3.8, 5.5 |
| Make a query from a code | 25, 34 | 35, 38 |
| Prepare a query from a vector | 2,000, 2,800 | 3,900, 5,300 |

## In the graph

150,000 vectors, 2,000 queries, a beam of 16, before searches had budgets; one build each. Cells are codes and full vectors for each search.

| Code | mpnet at recall 0.95 | At 0.985 | MiniLM at 0.95 | At 0.985 |
|---|---|---|---|---|
| Uniform, 128 bytes | 1,627; 33.1 | 3,429; 34.7 | 1,511; 16.4 | 4,507; 20.2 |
| Mixed, 128 bytes | **1,287; 17.6** | **2,921; 17.9** | 1,501; 15.4 | 4,252; 16.3 |
| Uniform, 192 bytes | | | 1,434; 13.0 | 4,037; 13.5 |
| Mixed, 64 bytes | | | 9,360; 550 | 15,144; 634 |

So training measures both layouts, and takes the mixed one only if its error is 15% lower or it meets a target that the other misses.
mpnet gets it (0.26 against 0.36), and MiniLM does not (0.22 against 0.21).

**Wrong guess:** I expected the old criterion to judge mixed codes too. One mixed line passed it on the first thousands of vectors of both sets,
and gave the last row: 4% of the searches continued on full vectors. Queries have larger residuals than the stored vectors on which the error is
measured. A mixed code must now miss at most 8% of the mean squared norm; one line misses 13 to 20%, and two miss 4% or less.

Training also weights each vector by its residual and takes a sample of 16,384, as commit 7eba2d3 did. I did not measure those again by themselves,
except that the larger sample lowers mpnet's mean residual share from 0.106 to 0.098. Four candidates take about 4 s on four cores at 768 dimensions.

## Formats

- A stored quantizer began with its metric, 0 to 2. A mixed one begins with 3, so the old ones keep their bytes and their hashes.
- Pruning and cells read codes without their quantizer, so a code names its layout: five bits that in a uniform code would be an impossible norm.
- `kernels/tests/stored_quantizers.rs` pins the codes and estimates of release 0.3.0. The crate's unit tests pass on AVX-512, AVX2 and portable code,
  and on NEON under `qemu-aarch64`, built with Rust 1.94. No Arm processor ran them.

## Not built

Scaling dominant elements down. With a step of its own the tail could rank a query that ignores them, but the 8-bit inputs and matrix entries
leak an element of 300 times the norm into all components. Such queries still escalate to full vectors.
