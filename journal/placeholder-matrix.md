# Recall with placeholders, across data, metrics, shares and orders

`experiments/placeholder_matrix.py` makes 0.01%, 1%, 5% or 50% of the documents placeholders, exact or with noise, written first,
last or throughout. A placeholder is the zero vector under `L2`, and the mean direction otherwise. It sends 500 or 1,000 queries each
without a filter, with one that rejects the placeholders, and with one for a random tenth: to the primary straight after the load, to a
rebuilt replica, and to the primary after 8 s of traffic. All 144 cells ran once and passed.

| Data | Metric | Cells | Least recall | Primary against rebuilt | Error of `measured_recall` | CPU µs, unfiltered |
|---|---|---|---|---|---|---|
| MiniLM, 25,000 × 384 (12 cells at 40,000) | `L2` | 24 | 0.996 | 0.004 | 0.000 | 185 to 9961 |
| MiniLM, 25,000 × 384 | `COSINE` | 24 | 0.994 | 0.002 | 0.003 | 135 to 5863 |
| MiniLM, 25,000 × 384 | `IP` | 24 | 0.995 | 0.002 | 0.002 | 254 to 4213 |
| Topics, 40,000 × 64 | `L2` | 24 | 0.996 | 0.001 | 0.001 | 51 to 472 |
| Topics, 40,000 × 64 | `COSINE` | 24 | 0.998 | 0.001 | 0.000 | 43 to 282 |
| Topics, 40,000 × 64 | `IP` | 24 | 0.998 | 0.001 | 0.000 | 45 to 1178 |
| Topics, 2M × 64, 5% noisy throughout | `L2` | 1 | 0.976 | 0.005 | 0.000 | 174 |
| Topics, 2M × 64, 50% noisy first | `COSINE` | 1 | 0.991 | Not run | 0.005 | 418 |

The error is against the lower of the unfiltered recall and the mean of the two filtered ones. No node's effort was an exact search.

| CPU µs of an unfiltered and a filtered search, 25,000 vectors, `L2` | 5ac28ac | Now |
|---|---|---|
| Topics | 42, 128 | 45, 121 |
| Topics, 5% zero vectors | 42, 163 | 56, 98 |
| MiniLM | 184, 309 | 246, 403 |
| MiniLM, 5% zero vectors | 2,806, 635 | 1,954, 1,201 |

## Limits of these figures

- Each is one run with one seed on an overloaded machine, where times vary by a factor of two. The builds were from just before and after [pinned searches](bug-25-answers-differ-under-writes.md).
- The small cells are weak evidence: 5ac28ac also has a recall of 0.99 or more in the two 5% cells above. Narrow filters are scanned at that size.
- Only two cells ran at 2M, none under `IP` or on real embeddings. The first took over 30 minutes of CPU.
- Searches that take milliseconds remain. The likely cause is that placeholders are among their true results, so that their vectors are read.
