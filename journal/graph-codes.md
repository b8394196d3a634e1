# Codes for traversal

## Problem

A search at 20M × 128 measures about 4,200 nodes, each a cache miss. Random reads run at 70 GB/s on 16 cores, or 14.6 ns per cache line and core, for 64-byte and 128-byte rows alike. So the unit of cost is the line, and one byte per dimension (2 lines at 128 dimensions, 12 at 768) cannot reach twice the fastest peer. The code has to fit one line at any dimension where the data allows it.

## Options

| Option | Lines per node at 128 / 768 | Verdict |
|---|---|---|
| 8 bits per dimension | 2 / 12 | Roofline 130,000 searches/s at 20M × 128. Not built again; a prototype reached 62,000. |
| 4 bits after a Hadamard rotation | 2 (64 bytes plus two factors) / 7 | Not built. The factors spill into a second line. |
| 1 bit after a rotation, then 4 bits to re-rank | 1 / 2 | Not built. 2 × 2,150 lines is 63 µs at 768 dimensions, over the budget of 47 µs, and it needs a second table. |
| Neighbors' codes beside the links | | Not built. 3 KB per node at 768 dimensions, and every link edit would copy a code. |
| **4 bits of the first 120, 248, … principal components** | **1 / 1 to 6** | Chosen. LeanVec showed that traversal tolerates a learned projection. |

The three "not built" rows were rejected by arithmetic, not by measurement.

The projection is an `i8` matrix applied to an `i8` input ([at first `i16`](time-to-serve-stages.md#third-pass)), so all instruction sets give identical codes. A random rotation inside the subspace equalizes the variances. The step is chosen so that the error is orthogonal to the vector, as in RaBitQ; the error of an estimate then shrinks with the distance.

## Code length, and the part outside the subspace

The synthetic data has low rank, so the 60,594 real 768-dimension embeddings decided. λ is the weight given to the squared norm of the part of a vector that the projection drops. Each cell is distances / full vectors read per search at recall@10 = 0.99.

| Lines | λ = 1 | λ = 0.5 | λ = 0 |
|---|---|---|---|
| 1 | 7,015 / 267 | 3,019 / 130 | 2,487 / 347 |
| 2 | 1,662 / 23 | 1,494 / 21 | **1,309 / 22** |
| 3 | 1,321 / 14 | 1,358 / 14 | 1,436 / 15 |
| 6 | 1,470 / 12 | | |

Wrong guess: I expected λ = 1, the unbiased estimate for unrelated vectors, to be best (commit 6c8f162). Neighbors share much of their residual, and the constant that λ adds to all distances probably also distorts the pruning ratios. Worse, it hides drifted data: after a jump to a new subspace recall was 0.82, because new nodes looked far from each other and the search never saw one. With λ = 0 a drifted node can only look too near, which re-ranking detects. The same test then passed.

One line is not enough for the real embeddings, so the length is measured, not fixed. The first criterion, estimate error over the spread of a node's neighbor distances, chose one line for them (ratio 0.42): stored texts have near-duplicates, which widen the spread, and queries do not. Capping the spread at 8% of the mean distance separates the cases: 0.25 for synthetic data at one line, 1.27 and 0.45 for real data at one and two.

## Changing the quantizer without a pause

A fixed center or matrix cannot follow drift. Re-encoding in place would mix two bases in one table and break code-to-code distances. So the header names a next quantizer and a cursor; deltas fill a second table in bounded steps and then switch. The cost is one more code per vector for that time. Training runs in the background (`write-lookahead.md`).

## Re-ranking and the exact fallback

This design and λ = 0 were replaced: see `code-error-bounds.md`.

A fixed re-ranking depth is wrong for most data. Each search instead compares estimates with exact distances on its first candidates and continues while a candidate is within a margin of the K-th result. If that consumes the whole beam, the codes did not resolve the neighborhood and the traversal continues on exact distances. One mechanism covers offsets, outliers, tight clusters and an outdated quantizer.

Near-duplicates broke the first version: members of a group share one error, so the observed deviation was 0 and re-ranking stopped after ten (recall 0.88 for groups of 40). A model deviation as a floor gave 0.90. The remaining loss was inside the groups, where rounding of the `bfloat16` factors orders the members; always re-ranking below the noise floor gave over 0.99.

A margin smaller by 0.5 deviations saved 1.6 vector reads and cost 6% more distances at equal recall.

## Background training made a test flaky

Once training left the write path, a quantizer could be installed after the last write of a load. The
graph digest covers the quantizer, so it changed without any write in 4 of 16 loads of 10,000 × 768, and
the test that field writes leave the digest alone failed once. It now repeats the removal and addition of
the field until one whole round leaves the digest equal. A write that touched a link would fail every round.
