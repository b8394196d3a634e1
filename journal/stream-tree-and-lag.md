# The stream tree, and measuring lag

## Problem

The primary's stream traffic must not grow with the number of replicas, the tree must heal without
set-up, and `lag_ms` decides both when a replica starts to serve and whether it is ready.

## Tree

Options: replicas pick a parent from gossip, with a hop count to prevent cycles; or the primary
assigns parents. Gossip needs care when several replicas start at once, because all of them see the
same free parent. Every node has to reach the primary anyway, to learn a confirmed commit index, so
the primary assigns.

The assignment keeps no state: it is recomputed for each poll from the list of nodes in order of
registration, and a parent is always earlier in that order, so there is no cycle. Voters are
preferred to the primary as parents. A node whose log lags by more than a second gets no children.
Reassignment is cheap because a stream is only a log index, and the new connection is opened before
the old one is closed. When the assigned parent cannot serve, for example because it joined later
and its log starts too late, the replica streams from the primary and retries the parent.

## Lag

1. **Timestamps in records.** Wrong under clock skew.
2. **An age field passed down the tree in heartbeats.** Clock-free, but blind to time spent in socket
   buffers: after a pause or on a saturated link, old heartbeats look fresh. That is exactly when
   the figure matters.
3. **Poll the primary.** The node notes its own clock, asks for the commit index, and later knows
   that a state at that index holds everything committed before that instant.

Option 3 uses one clock, sees every queue, and is the same for voters and read replicas. The poll
already exists for the tree. At one poll every 50 ms the figure can be low by up to 50 ms, so a
benchmark of lag below that has to compare positions through the client protocol.

## Second design: control traffic along the tree

With 100 replicas both choices above failed. Every node polled the primary and got the whole node list
every 200 ms, which is quadratic. And an assignment without state is a function of the list's order, so
one loss shifted half of the tree.

| Option | Verdict |
|---|---|
| Keep the polls, and send only changes of the list | Not built. The primary would still hold a connection and answer 20 polls a second for each node. |
| Nodes find a parent by descending the tree, and parents admit them | Not built. It needs no state on the primary, but eviction, cycles and depth become a protocol. |
| **The primary assigns, and everything else travels along the tree** | Chosen. The policy is one function without I/O, tested on 300 nodes in milliseconds. |

- **Lag.** Option 2 above, an age field, was blind to queues. The fix is to express the beacon's time on
  the child's clock: the child sends its clock, and the parent adds the interval from that receipt to the
  beacon's time. Any delay in either direction then makes a beacon look older, never newer. Beacons pass
  down at once, so depth adds only one-way delays. Relays that answer polls would add 50 ms a level.
- **The confirmed index** (P2, P4) must postdate the process, and a relay's does not. Passing requests up
  and answers down was considered. But each node visits the primary once anyway, and the index stays valid
  under every later leadership that continues the history. Only `FAILOVER FORCE`, or a primary that lost
  writes, sends all nodes back to the primary.
- **Reports** are soft state. A change that affects routing is sent at once, and counters share a budget
  of 200 reports a second. Query samples are thinned to those of eight nodes.
- **Assignments are part of the directory**, so a new primary has them. A restarted lone primary adopts
  the links that the nodes report.
- **Who moves.** A child that loses its parent names it, and the parent leaves the tree until its next
  report, so one child takes its slot. A child that never reached its parent only avoids it: otherwise one
  replica behind a NAT could dismantle the tree. When a subtree lags, the cause is its topmost lagging
  node, and only that node's children move. The first version also excused the lag of the node that had
  just been displaced, so its second child stayed below it.
- **Streams from other nodes than the parent** are limited to two for each sender. A parent holds its
  child's request until it has the entries, which replaced a fixed delay for each level.

`scripts/measure_stream_tree.py`, 100 replicas and three voters on 8 cores of a shared machine, one run each:

| | Polls | Links |
|---|---|---|
| Idle primary, whole process | 0.19 core, 105 connections, 3,228 KB/s | 0.06 core, 11 connections, 145 KB/s |
| Idle follower | 0.02 core, 2 KB/s | 0.04 core, 69 KB/s |
| Lag at 200 writes/s, p50 and p99 | 8 and 25 ms | 12 and 25 ms |
| A top relay is killed: nodes moved, longest lag | 52, 23 ms | 2, 45 ms |
| A top relay is paused | 50, 1,278 ms | 2, 252 ms |
| The primary is killed: nodes moved | 98 | 0 |

On separate machines at 400 Mbit/s and 2,000 writes/s, pausing all four top relays at once showed two more
faults. Ten nodes moved that were not their children: a subtree passes the lag limit at once, and a node whose
report overtook its parent's looked like the cause. A node is now blamed only 200 ms after it begins to lag.
And the lag reached 767 ms. By arithmetic, a catch-up in batches of 1 MiB takes 40 ms at each level, so recent
entries now go in batches of 128 KiB.
