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
