# Resource limits: whole transactions and bounded records

## Problem

The planner limited the documents of one batch to 256 MiB, and checked that in each command. Of 2,000
pipelined transfers between 100 KB documents, one got `[-1, OOM]` and kept its debit. The limits on a
document, on replies and on the number of indexes failed single commands in the same way.

The limit also counted a vector once, although a record has one copy for each index. One 16 MB
transaction under 66 indexes became an acknowledged record above the 1 GiB limit on a message, which no
replica could receive. Backfill steps and the catalog (up to 770 MiB within the other limits) had the
same gap.

## Options

| Option | Outcome |
|---|---|
| Predict a transaction's size before it runs | Not built. The size depends on the earlier commands of the same transaction, so the prediction is a second interpreter. |
| An undo log in the overlay | Not built. Every write would clone the document that an earlier transaction of its batch wrote, and `FLUSHALL` and the catalog need cases of their own. It cannot undo a record that proves too large only after linking. |
| Discard the overlay and plan a shorter prefix | Chosen. Planning changes nothing, so there is nothing to undo, and a batch within its limits pays nothing. |

A transaction that reaches a limit ends its batch. It starts the next one, and is refused if it fails
there too. The cost is a second execution of the preceding commands, without their graph inserts, and
one more commit.

A batch also ends between transactions at 16 MiB of record or of replies, which needs no second attempt.
That size is above a full batch of 768-dimension vectors (8 MiB of requests), so bulk loads are not divided.

The hard limit stays at 256 MiB, now for the encoded record: the largest request (64 MiB, 100,000 vectors)
must fit under two indexes, as during a reindex. An estimate stops most oversized transactions before any
vector is copied. If the encoded record is still too large, the planner halves the batch.

Neighbor hints assume that they miss at most two batches. The records of a divided batch therefore count
as one batch in the list of recent nodes, which for each table is as long as it would have been undivided.
