# A rebuild that follows the log

## Problem

At 400,000 × 768 under 5,000 writes/s, a rebuilding replica did not serve within 240 s. It built its
graph at one position, and then replayed the backlog at 5,600 writes/s on 3.5 of 15 cores. The neighbor
searches of a backlog ran in parallel, but each record still had a plan of its own, and a record of a
dozen writes is pruned, repaired and applied on one thread.

## Options

| Option | Verdict |
|---|---|
| Use the primary's shipped links as hints | Not built. It removes the searches, which were the parallel part. |
| Build, redo the backlog, link the difference, and repeat | Not built. A vector that is replaced during the build is linked, deleted and linked again, and the log stays pinned for the whole build. |
| **Redo the log between the batches of the build** | Chosen. There is never a backlog, only a queue of slots. A write to a slot that is not linked yet costs a redo. |

A node that serves had the same limit, so it uses the same queue: it publishes all records that wait, up
to 4,096 changes, and links their nodes in one plan. The groups grow with the lag until the rate matches.
Until a group is linked, searches measure its documents exactly, as they do for one record. That replaced
the backlog hints. The queue only names slots; whether to delete or insert one follows from its label and
its state in the graph, which also covers skipped records and slots that the primary has reused.

A rebuilt graph used to advance its sweep only when the primary's did. It now does its own background
work whenever no record waits.

## Result

`vecgraft bench time-to-serve --rows 400k --dimension 768 --replica-flags "--failpoints renumber"`, with
the replica on 15 cores of a machine whose load average was 40 to 90. One run each.

| Writes/s | Before | After | Lag p99 while it serves |
|---|---|---|---|
| 5,000 | Not serving after 240 s (an earlier run) | Serves after 19.9 s | 120 ms |
| 15,000 | Not serving after 60 s | Serves after 30.4 s | 172 ms |

The bulk loads of the same runs took 24.9 and 23.7 s, on 8 and 12 cores. The second rebuild absorbed about
440,000 writes besides its 400,000 vectors.

One mistake: the first version queued the slots of every entry that it was given, including those that the
redo ignored as old. A test that passed the whole log at each step never ended.
