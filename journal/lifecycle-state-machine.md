# The lifecycle as one state machine

## Problem

Whether a node served, voted or replaced its data was decided in eight files, from a stage, its
flags and three tests for "caught up", joined by a 2 ms poll. The simulation replaced all of it with
a model that was verified as soon as it was loaded, so no seed could reach those decisions. A node
that serves without its vectors would add a condition to each of them.

## Options

These were compared on paper; only the third was built.

1. **Each event returns a list of actions**, as in raft-rs. Events come from five threads, and the
   applier would need a queue in which an action can be stale by the time that it runs.
2. **One thread owns the machine and receives events by channel.** The applier is busy for minutes in
   a rebuild, so that would be another thread, and a hop on the path of every write.
3. **Events under a lock, and an action that is a function of the state.** An action ends when the
   state changes, and its late outcome is ignored. The cluster's view (primary, role, lag) is read
   under the same lock, so the machine stores no copy that could be stale.

## What changed in behavior

- A following voter rejoins once its *store* is caught up. Before, its log was enough.
- Serving ends when a donor promises a snapshot, and not up to 50 ms later.
- The shown position also counts entries that a store applies after it has stopped serving.

## What the simulation found

| Fault | How it showed | Fix |
|---|---|---|
| All voters restart, and the latest log is on one whose checkpoint is damaged. It leads, has no store, and so answers no poll. The others need a confirmed index to verify, and it hands over only to a verified voter. | 2 of 1,000 seeds; reproduced on 3d7dd7d through the socket | The committed entry that admits a voter's session postdates its process, so it is a confirmed index. It permits verification, but not serving. |
| `VOTER REMOVE` of the primary reaches the successor before the third voter's first report, and is refused. | A scripted case, once the timing had shifted | The leader waits up to 1.2 s for reports. |
| `FAILOVER FORCE` on a torn snapshot whose log ends before the redo does. | By reading, while writing the model | It is refused. |

A forced node whose snapshot then fails verification has no node to fetch from. That is lost data, so
seeds that force a failover damage only graphs.

Removing one condition at a time from the machine's source is caught too: verification by 41 of the 64
default seeds, the confirmed index by 58, recoverability by 39, and the shown position by its scripted case.

## Wrong guesses

- Random faults did not catch "serves below a position shown before" in 500 seeds. The fault needs a
  donor that lags, and a whole resync within the 500 ms that "caught up" allows. A scripted case does.
- Confirming commit indexes only where the node does hid the planted "confirms without a quorum" for
  over a minute of seeds. The simulation also confirms on a timer, and catches it at seed 12.
- The machine was expected to shorten the code. It took about 310 lines out of `cluster` and added
  about 575 of its own: the events, actions and queries have names and comments that the flags lacked.
