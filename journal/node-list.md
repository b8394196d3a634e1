# A node list that stays true without a primary

## Problem

Only the primary knew which nodes ran, and the others showed its last list for good. After the loss of
a quorum, dead nodes were "serving, 0 ms", and a former primary went back to the list from before its
term. A killed voter left the list, which then read "4 of 4".

## Options

| Option | Result |
|---|---|
| Add an age to the frozen rows | Not enough: running and dead nodes age alike, and the operator who must pick a node for `FAILOVER FORCE` learns nothing. |
| Gossip among all nodes | Not built: constant traffic for a rare state. |
| Put the status in the `Redirect` reply | Chosen. A node without a primary already probes every node that it knows, so this adds no message. |

A status expires after 3 s, or at the first failed probe. An expired read replica is left out, since
stopping it is how it is removed. A configured voter is always listed, as `unreachable` if need be. The
primary lists only nodes that polled it in the last second, so `WAIT` never counts a position from
another history.

Sentinel reads the same list, and names only a node whose own status says that it accepts writes. Raft's
leader hint, which it used before, also names a leader that is still loading.
