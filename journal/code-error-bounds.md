# Error bounds of codes, and re-ranking in one round

## Problem

With a tenth of the vectors from another distribution, their queries had a recall of 0.35 to 0.85. On real embeddings the opposite happened: a tenth of the searches fell back to a traversal on full vectors that they did not need.

Both have one cause. A code said nothing about its *residual*, the part of the vector outside the basis. So re-ranking inferred one error for all candidates from the first few, over several rounds, and training could see only the median. A node without full vectors needs more than a fix: it must choose the candidates from codes alone.

The real sets are package descriptions with package names as queries: mpnet (250,000 × 768) and MiniLM (500,000 × 384).

## Where the residual's norm goes

| Option | Verdict |
|---|---|
| A second table | A further cache miss for each estimate. Not built. |
| Two bytes from the components | Stored quantizers spread a short vector over all 120 components, so dropping four distorts it. Not built. |
| **Repack the 32 bits of the factors** | Chosen. The norm is nearly a fixed multiple of the step, so 9 bits hold it better than a `bfloat16` did. The residual gets 8. No stored format changes. |

## What an estimate assumes

The distance is that of the projections plus `r_q² + r_x² − 2 ρ r_q r_x`, where ρ is the unknown cosine of the residuals. Recall@10 on mpnet after re-ranking the best *n* by each estimate (numpy, 248 components, simulated quantization noise, 500 queries):

| Estimate | n = 10 | 16 | 32 |
|---|---|---|---|
| Projections only, as before | 0.829 | 0.958 | 0.996 |
| ρ = 1, a lower bound | 0.826 | 0.954 | 0.995 |
| ρ = 0.4 | 0.870 | 0.978 | 0.999 |
| ρ = 0 | 0.854 | 0.964 | 0.995 |
| ρ = squared cosine of the projections | 0.874 | 0.978 | 0.998 |

Traversal and pruning use ρ = 1. It is as good as the old estimate, it is a metric, it hides no node, and it separates a shifted group from the rest. Selection uses the squared cosine. In bins of the projections' cosine from 0.3 to 1, the mean of ρ follows that curve on both sets, with a deviation of about 0.11 on mpnet and 0.14 on MiniLM. Hence the constant 0.13.

Hard bounds alone are useless on real data: ρ from 0 to 1 spans 0.19 of squared distance, more than lies between the 10th and the 100th neighbor.

## What the first version missed

I ran 84 cases: 14 kinds of minority, 0.1% and 10% of 20,000 × 384, three metrics, no retraining. Scans were nearly all right at once. Traversals were not.

| Case | Recall | Cause | Change |
|---|---|---|---|
| Isotropic minority, L2 | 0.000 | Its low estimates filled the beam. The true neighbors were majority vectors beyond it, and the model called the beam wide enough. | The model holds only up to a residual share of 0.2. From 0.35 on, ρ may be anything. 1.000. |
| Majority plus an equal part in a new subspace | 0.54 to 0.69 | The same | 0.99 or more |
| 700 near-duplicates | 0.906 | The first ten estimates are those with the most negative noise, so the last result's bound was too low. | A margin that grows with the logarithm of the number of close candidates. 1.000. |
| A small shift of the mean | 0.90 to 0.95 | ρ is 1 there, so the predictions ranked the group behind the majority. | A candidate must be excluded by its lower bound too. |

Wrong guess: I applied the near-duplicate margin to the whole deviation. On mpnet 1% of the searches then fell back, and they read 90 vectors on average at recall 0.97. Only quantization noise is independent of the true distance; on it alone the margin costs 6 vectors, and 0.05% fall back.

The check after the exact round first failed on a single doubtful candidate, which happens by chance in 0.1 to 0.4% of the searches. It now takes three for ten results.

The isotropic minority still had 0.944 to 0.965 through the socket, with good codes. A saturated beam should lead to a scan, but saturation was read from the beam's length, which falls when a duplicate is removed. With that fixed (db3b28c) it has 1.000. The scans that now happen cost MiniLM about 30% at recall 0.97.

## Training

A high quantile of the error ratio would lengthen every code for the sake of near-duplicates, which no length separates; I did not build it. The fraction of vectors outside the basis has no such fault and needs no vector reads. It is 0.05 to 0.2% on mpnet with two lines, and 14 to 23% with one. It is tested on vectors that are not in the sample: a basis with spare components memorized 180 random vectors, and passed.

Below 1% a minority does not lengthen the code. Its searches cost about ten times as much, and so add less than another line would.

## Cost

In one process, the same graph for both, effort 64, the least slack for recall 0.97; CPU time for each search, median and range. Other jobs kept the machine at a load of 100 to 200.

| Data | Before (32b4100) | With bounds (6670b15) | Searches per CPU second | Full vectors | Fallbacks |
|---|---|---|---|---|---|
| `catalog`, 1M × 128, ten runs | 46 µs (41 to 51) | 53 µs (42 to 60) | 0.86 × | 21 → 21 | 0.05% |
| mpnet, four runs | 246 µs (220 to 251) | 98 µs (80 to 106) | 2.5 × | 353 → 36 | 0.05% |
| MiniLM, four runs | 138 µs (133 to 150) | 138 µs (118 to 157) | 1.0 × | 78 → 18 | None in 2,000 |

The profile explains about 5% on `catalog`: the selection, and decoding three factors. I could not separate the rest from the noise.

An insert costs up to 8% more CPU, because the planner's noise floor includes the residual. Graphs built with it need 3% fewer distances on mpnet, and 5 to 10% more on MiniLM (two builds).

## Left open

The deviation of ρ is a constant. For noise that is independent in each dimension it is really `1 / √dimension`, so the model is too cautious there. Rank 24 in 768 dimensions with 10% of the squared norm as noise keeps one line and reads 21 vectors instead of 18. With 30% it gets six lines instead of one, and a search takes 2.7 times as long. A deviation that training measures and the quantizer stores would remove that, at the price of a new format and of a rule for vectors that are unlike the sample.
