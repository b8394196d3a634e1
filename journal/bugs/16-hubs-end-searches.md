# A beam full of equal vectors ended a search

Found by an independent check, of recall.

## How it showed

With 5% zero vectors among 370,000 of 768 dimensions, recall was 0.05 to 0.18 for good. A batch of 4,000 zero vectors
lowered the recall of a healthy index at once.

## Cause

The nearest entry points were placeholders. They filled the beam, nothing nearer turned up, and that counted as
convergence. Ten are enough to do harm, because the slack is measured from the tenth candidate.

## Options

| Option | Verdict |
|---|---|
| Count equal distances once | Not built: noise defeats it. |
| Subtract each node's local radius, as CSLS does | Not built: it needs a value per node, and real products are tight groups too. |
| Exclude a ball around the hub | Not built: its radius must fit the noise, and it misses one default per category. |
| **A second traversal on lifted distances** | Chosen. |

With `h` the hub, the second traversal measures `d(q, x) + max(0, d(q, h) - d(h, x))` in squared distances. A
placeholder with any noise then lies at twice its distance, like an unrelated vector, and ordinary vectors stay in place.
The first traversal continues from what it finds, so a wrong guess costs only time. A node is a hub if most of the beam
or of the results lie within a third of its distance from the query, or the quantizer's center within half of it.

A filtered search still passes every rejected placeholder that is nearer than its last hit, or scans its matches.
Skipping them would miss a placeholder that matches.

## Result and cost

In one process at width 64 and slack 0.26, 40,000 vectors unless stated. Times are CPU per search, from one run on a
busy machine, and vary by a third.

| Data | Recall before | After | µs before | After |
|---|---|---|---|---|
| Products, clean | 1.000 | 1.000 | 51 | 73 |
| Products, 5% zero vectors | 0.399 | 0.999 | 785 | 107 |
| Products in a cone, 5% on its axis, `COSINE` | 0.506 | 0.998 | 652 | 125 |
| The same under `IP` | 0.468 | 0.997 | 628 | 88 |
| 80,000 MiniLM embeddings, clean | 0.992 | 0.992 | 286 | 367 |
| The same, 5% zero vectors | 0.816 | 0.996 | 2,038 | 2,100 |

In the last row the zero vectors are among the results of many queries. Codes cannot order ties, so those searches read
full vectors, as before.

With the later fixes, 2M vectors of 64 dimensions with 5% noisy zero vectors give 0.987 at 2,900 distances and 182 µs per
search, and 0.987 with a filter that rejects them, without a scan (100 queries). With 50% zero vectors among 40,000 MiniLM
embeddings recall is 1.000, but the median row is a placeholder's, so the field gets no codes and a search takes 15 ms.

## Tests

`crates/graph/tests/graph/hubs.rs`.
