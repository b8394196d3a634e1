# Placeholder vectors emptied the rows of all others

Found by an independent check, of recall.

## How it showed

20 zero vectors among 100,000 unit vectors gave a filtered recall of 0.37. A rebuilt replica had 0.25 where its
primary had 1.0. With 20 default embeddings, a third of the vectors did not find themselves.

## Cause

The center of the data is at squared distance 1 from every unit vector, and those are about 2 apart. Pruning drops a
candidate that is nearer to a chosen neighbor than to the node, so the placeholder occluded everything beyond it.
The links confirm it. Among 40,000 vectors of 128 dimensions, the median row had these links to ordinary vectors:

| Data | No placeholder | Before | After |
|---|---|---|---|
| Unstructured, 20 zero vectors | 30 | 3 | 29 |
| Products of 20 listings, 20 zero vectors | 30 | 14 | 29 |
| The same, 5% zero vectors | 30 | 3 | 29 |
| 80,000 MiniLM embeddings, 5% zero vectors | 30 | 10 | 29 |

Placeholders also fill the beams of inserts and audits: see [the traversal](16-hubs-end-searches.md).

## What others do

DiskANN can fill a row with the nearest pruned candidates (`saturate_graph`), and pgvector always does. Lucene joins
disconnected components after a build. Qdrant lets exact copies prune each other. None was enough here: the nearest
pruned candidates are the other placeholders, the ring connects everything already, and noise defeats a rule for copies.

## Fix

- A chosen neighbor is a hub if it would occlude 70% of the visible candidates outside its own group, at angles of
  up to 96 degrees. It stays in the row and occludes only its group. The later candidates are ranked again by their
  lifted distances, so that other hubs come last. No norm or center enters, so it also covers one default per category.
- The check of the quantizer skips central neighbors. They widened the spread of a row's distances, so 20 zero vectors
  halved the code length, and filtered recall was 0.939 instead of 0.994.
- A header byte that was always 0 says whether a graph predates this rule. If the audit finds a sparse row there that
  gains ten links when it is linked again, one sweep links every row that is sparse or has a central link.
  A graph of 60,000 vectors that 5ac28ac had built went from 0.50 to 0.999 at `EF_RUNTIME 64`.

## What failed

- Sweeping every old graph, and then every old graph with a sparse row that has a central link, changed the links of
  healthy stored directories. Data of 8 dimensions has such rows.
- An audit that always accepted the lifted traversal left 0.2% of distant outliers unfound, because a search may pick
  another hub. It now pins a link on the plain path while one of those nodes has a free pinned word.

## Cost

CPU for an insert, one run each on a busy machine: 238 µs against 230 on clean MiniLM embeddings, and 521 against 359
with 5% zero vectors.

## Tests

`crates/graph/tests/graph/hubs.rs`.
