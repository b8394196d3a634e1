# Which Raft, and how much of it

## Problem

Voters need Raft with pre-vote, leadership transfer and membership changes, on a log that read
replicas, checkpoints and snapshot transfer use too. The production code must also run in a
deterministic simulation.

## Options

Only the first was built. The others were judged by their release history and documentation.

1. **openraft 0.10.2.** Released recently, and has pre-vote, transfer, joint consensus, pipelined
   appends and a pluggable async runtime. It owns its tasks, so determinism takes extra work.
2. **raft-rs 0.7.0.** Free of I/O, which suits a simulation, but its last release is from 2023 and
   it needs protoc to build.
3. **An own implementation**, with recovery built in. It would avoid the adapters below, but would
   replace the best-tested part of the system with the least-tested.

## Choice

openraft, reduced to elections, log replication and membership. The adapters are about 550 lines.
The simulation has found no defect in openraft, with its debug assertions enabled. All the defects
that it did find were in the layer around it.

What reading its source changed:

- **Its state machine only moves the log's commit index.** The store is applied by another thread
  that is the same on every node.
- **It never moves a snapshot.** Its `full_snapshot` call tells the follower to leave the group and
  sync as a read replica, so there is one sync path, with striping and relaying.
- **It expects to control purging, and a failed read stops it.** The first idea was a lease that
  keeps the host from purging, but a dead follower would then pin the log. Returning no entries is
  tolerated but retried forever without a new plan. So a purged entry reads as a marker that fails
  one replication stream, and a 50 ms tick forwards the purge to Raft.
- **It finds the membership by scanning the log or asking the snapshot.** A read replica's log can
  start anywhere, so every entry's header repeats the membership, about 130 bytes with three
  voters. Raft can then start on any suffix, and checkpoints need to know nothing of consensus.
- **A follower takes any index at or below its commit index as matching**, without comparing terms.
  A voter with a forked disk would be accepted silently, so the leader compares log ids itself
  before it admits one.
- **A follower waits for the lease plus the election timeout**, not the timeout alone. 400 to
  600 ms therefore means 1.0 to 1.2 s of silence. Measured failovers take 1.02 to 1.16 s.
- `quorum_loss_probe_interval` stays off. It would turn a 600 ms stall of the leader into an
  election, and it guards against a leader that can send but not receive, which over TCP stops
  sending by itself.

## Commit latency

Three voters in one process on one disk, loopback, one proposal at a time, three alternating runs
(`measure_commit_latency` in `crates/consensus/tests/sockets.rs`). Each variant is a one-line change.

| Variant | 1 KB p50, ms | 1 MB p50, ms | 16 MB p50, ms | 16 MB maximum, ms |
|---|---|---|---|---|
| Overwrite and fdatasync of one file | 0.20-0.22 | 0.59-0.73 | 6.9-8.9 | |
| One voter | 0.38-0.52 | 1.3-1.8 | 16-20 | 25-30 |
| Three voters, as shipped | 0.59-0.71 | 2.7-3.0 | 29-43 | 50-61 |
| The same code again | 0.64-0.75 | 2.8-3.1 | 37-39 | 47-54 |
| Without `broadcast_submitted_on_append` | 0.66-0.78 | 2.8-3.3 | 37-41 | 51-56 |
| Records copied into the message | 0.67-0.75 | 3.3-3.6 | 41-43 | 87-103 |

The fourth row was meant to turn pipelining off, but the edit did not apply, so it shows the noise:
about 7%. Early broadcast gains no more than that. Sending large records from their own buffer gains
15% at 1 MB and 40% of the worst case at 16 MB. Pipelining is unmeasured. Its purpose is that the
message announcing a commit does not hold the next entry back for a round trip, which loopback
cannot show.

Through the socket, one unpipelined client sees a p50 of 1.39, 1.50 and 1.55 ms on three voters with
500,000 vectors, neighbor search included.

## Pipelined appends that overtook each other

In a debug build on a loaded machine, a new leader failed an assertion of openraft while a follower
caught up on 20 MB: the follower had matched entry 315, and then reported a conflict at 315. That
looks like a lost entry, but the log was intact. The follower handles the requests of a connection
concurrently, and relied on each reaching Raft's channel in its first poll. Tokio postpones a send
when the task has used up its cooperative budget, which reading large records does, so the next
request could arrive first. Responses keep the order of the requests, so the conflict followed the match.

A release build skips the assertion, keeps the match and restarts the stream. The simulation runs
without a budget and could not find this.

| Option | Verdict |
|---|---|
| `allow_log_reversion` | It would also hide a real loss. |
| One request at a time | Each append would wait for the previous fsync. |
| **Handle a request outside the budget** | One line. The socket reads still yield. |

Two failover tests, repeated for two minutes on loaded cores with debug builds side by side: nine
runs failed that assertion and three passed before the change, and all 30 passed after it.
