# One budget for all client buffers

## Problem

`--max-client-memory` was checked only when a connection waited, and only against the connection that grew.

| Input | Limit | Peak before | Cause |
|---|---|---|---|
| 1,500 pipelined transactions that each write and return 1 MiB | 128 MiB | 2,800 MiB | The planner built every reply of a batch before any was charged |
| 100 clients that request 500 MiB each and read nothing | 256 MiB | 900 MiB more | One doubling `Vec` for each client, charged by length, and freed late by the allocator |

Reading the code showed more: writes in flight and the first 64 KiB of each connection were never charged; each thread could build
a 256 MiB reply; an event loop kept the buffer of its largest search reply; and a small client was disconnected when others held the budget.

## Options

- **Disconnect only**, as Redis does. It is needed as the last resort, but alone it would close a client that merely pipelines. Not built.
- **Stop reading from a client whose replies wait.** redis-py sends a whole pipeline before it reads, so both sides would block. Not built.
- **Reserve a reply's size before executing.** The size is unknown until then, and for a transaction that writes, until after the commit.
- **Stop executing but keep reading (chosen).** From half of the budget a connection accumulates whichever is smaller, its requests or its replies.
  It resumes when its own client reads, so no connection has to wake another.

Transactions that write and read get a window, like TCP's slow start: one at first, doubling with each round trip, and never more than
4 MiB going by the last reply. A sudden large reply is still bounded by the planner's batch limit and by eviction.

Replies in construction got a second counter of the same size. On the shared counter, paused clients would make other clients' reads fail,
because the store cannot evict anyone.

## Result

| Input | Peak before | After |
|---|---|---|
| The transactions | 2,800 MiB | 84 MiB, all answered |
| The paused clients | 900 MiB more | 266 MiB more |

The test of partial requests expected the last client to be closed. With eviction of the largest, equal clients tie, so it now counts them.

Large requests and replies were later [reserved before their allocation](bugs/large-replies-kill-full-node.md#the-kinds-together).
