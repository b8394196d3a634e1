# Small cosine distances were mostly rounding error

Found as two leads by independent checks.

Vectors with a common offset of 1,000 had a recall of 0.915 under `COSINE`. `VECTOR_RANGE 0` missed 45% of the
self-matches at magnitudes of 1e-25 and 1e30.

One minus a 32-bit dot product has an error of about 1e-7, and the distances were about 1e-6 and 0. A distance below
0.001 is now computed again as half the squared difference of the unit vectors, which is precise to 0.1% there. One
below 1e-12 counts as 0, so that multiples of one vector stay equal. Only such near pairs pay for the second pass.

Test: `compute_small_cosine_distances_precisely_at_any_magnitude` in `crates/graph/tests/graph/precision.rs`.
