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

## Slow links

A Raft append had 3 s plus 1 µs for each byte, so on a link of 150 KB/s a 1 MiB record timed out and was
sent again forever. Counting the bytes that the sender has written does not work, because the kernel
buffers megabytes. The receiver now reports every 250 ms that bytes are arriving, which restarts the timeout.

The stream's timeout already counted bytes, but the sender was silent while it read a large record from
disk and copied it into a frame. It now sends a message during the read, and the record follows its frame
as raw bytes, as in Raft. That also lifts the 1 GiB limit for records in older logs. A 254 MiB record
commits on three voters in 2.6 s without a change of primary.

## Checking a record before it is proposed

The planner decodes its own record and runs the checks of `apply`, with a dry run of each graph delta and
its digest. A failure refuses the batch as not applied. Running the check beside the commit would hide its
cost, but a proposal cannot be withdrawn.

Time of the check on one thread, as a share of plan and apply (`measure_store --count 200000`, 6 threads, no
log or sockets):

| Writes | Graph index | `FLAT` index |
|---|---|---|
| Load in batches of 4,096 | 2.7% | 9% |
| Mixed, batches of 1 to 256 | 3 to 6% | 11 to 18% |
| One field, batches of 256 | 24% (0.7 µs) | 22% (0.7 µs) |

Since that measurement, a record of 256 KiB or more has its documents and its graphs checked in parallel.
