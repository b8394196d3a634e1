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

## Large cells

These ran at 3035d47. The rebuilt replica is compared with the primary's first queries, and with its later ones. The error is the largest
of the three measurements, and negative where `measured_recall` is too low. No node's effort was an exact search.

| Data | Metric | Placeholders | Least recall | Primary against rebuilt | Error of `measured_recall` | CPU µs, unfiltered |
|---|---|---|---|---|---|---|
| MiniLM, 500,000 × 384 | `COSINE` | 50% exact, first | 0.996 | 0.001, 0.000 | +0.003 | 3,675 |
| MiniLM, 500,000 × 384 | `IP` | 5% noisy, last | 0.994 | 0.000, 0.001 | -0.002 | 510 |
| MiniLM, 500,000 × 384 | `L2` | 1% noisy, first | 0.990 | 0.003, 0.003 | -0.003 | 944 |
| Topics, 2M × 64 | `COSINE` | 5% exact, throughout | 0.977 | 0.005, 0.001 | +0.005 | 86 |
| Topics, 2M × 64 | `COSINE` | 50% noisy, first | 0.991 | 0.001, 0.001 | -0.019 | 134 |
| Topics, 2M × 64 | `IP` | 1% exact, last | 0.989 | 0.008, 0.006 | +0.002 | 83 |
| Topics, 2M × 64 | `IP` | 50% noisy, first | 0.993 | 0.002, 0.001 | +0.002 | 1,139 |
| Topics, 2M × 64 | `L2` | 0.01% exact, first | 0.979 | 0.013, 0.005 | +0.007 | 169 |
| Topics, 2M × 64 | `L2` | 50% noisy, last | 0.982 | 0.005, 0.001 | -0.004 | 158 |
| mpnet, 100,000 × 768 | `COSINE` | 50% noisy, throughout | 0.999 | 0.001, 0.001 | -0.002 | 5,349 |
| mpnet, 100,000 × 768 | `IP` | 50% noisy, first | 0.996 | 0.001, 0.001 | +0.002 | 2,152 |
| mpnet, 100,000 × 768 | `L2` | 5% noisy, throughout | 0.996 | 0.002, 0.002 | +0.003 | 3,759 |

Two cells are at or past a limit:

- With 0.01% under `L2`, the filter for a tenth had 0.979 on the primary's first queries, at an effort of 160, and 0.991 on the rebuilt replica, at 288.
  That is over 0.01 apart. The primary's effort was 288 too at its next measurement, and its recall 0.986.
  In a second run, after the changes below, the replica did not raise its effort, and the two had 0.978 and 0.976. No change was aimed at this.
- With 50% under `COSINE`, `measured_recall` was 0.975 straight after the load, against 0.996 unfiltered and 0.995 filtered. It probably still rested on
  stored vectors, half of which are placeholders. Later it was 0.995.

| 200,000 vectors, `L2`, after 8 s of traffic: recall; CPU µs unfiltered, and filtered without the placeholders | 5ac28ac | 3035d47 |
|---|---|---|
| Topics | 0.999; 32, 151 | 0.999; 25, 67 |
| Topics, 5% noisy throughout | 1.000; 41, 137 | 1.000; 78, 167 |
| MiniLM | 0.995; 86, 258 | 0.995; 117, 317 |
| MiniLM, 5% noisy throughout | 0.981; 3,232, 1,355 | 0.997; 4,076, 1,084 |

After the changes to [hubs](bugs/21-isolated-vectors.md) and to [the slack under `IP`](bugs/placeholders-shorten-slack.md), 52 cells at 0.01% and 1% ran again with
40,000 vectors and another seed. The least recall was 0.994, and both differences were at most 0.003. Only one large cell ran again.

## Limits of these figures

- Each is one run with one seed on an overloaded machine, where times vary by a factor of two. The builds of the first two tables were from just before and after [pinned searches](bugs/25-answers-differ-under-writes.md).
- The small cells are weak evidence: 5ac28ac also has a recall of 0.99 or more in the two 5% cells above. Narrow filters are scanned at that size.
- Seven of the 72 synthetic cells ran at 2M. Real embeddings ran at up to 500,000, with held-out documents as queries.
- Searches that take milliseconds remain. The likely cause is that placeholders are among their true results, so that their vectors are read.
