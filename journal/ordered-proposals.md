# Several proposals in flight keep their order

## Problem

The write pipeline plans each record on the previous one, before that is committed. A record that overtakes its parent is
skipped by every applier.

## What openraft 0.10.2 does

| Question | Its source | Consequence |
|---|---|---|
| Does an append wait for the previous response? | No: `stream_append` takes a stream of requests | None |
| Does replication wait for the leader's fsync? | No: it follows the submitted entries, and the fsync reports through a callback | None |
| How does a follower learn of a commit? | In the next request, which is an empty one if no entry waits | A record takes up to two requests. The window went from 8 requests of 4 MiB to 16 of 2 MiB. |
| When is a write refused? | In `write_entries`, while the leader's lease has lapsed | Each proposal retried on its own timer, so their order was lost |

## Options

| Option | Result |
|---|---|
| Fail a proposal when the lease has lapsed | Rejected. The lease also lapses at each `VOTER ADD`, so clients would get errors. |
| One FIFO lock, held until Raft has appended the record | Chosen. openraft reports no append, so an empty request to its core follows each write; no refusal by then means that it is appended. |

The pipeline polls a proposal once and then awaits its predecessors, which would have held the lock for a whole commit. So a
proposal continues as a task of the consensus runtime.

## Evidence

Half of the simulation's seeds keep up to eight records in flight, and check their order. Scripted cases cover a deposed
leader, a handover and a lapse of the lease. The planted defect `RefuseRecordsInFlight`, which reports the records behind a
failed one as refused, is caught when the next leader commits them.
