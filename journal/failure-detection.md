# A refused connection starts an election at once

## Problem

A failover took 1.2 s even when the kernel had already closed the primary's connections. The target is 300 ms.

## Options

| Option | Result |
|---|---|
| Shorter election timeouts | Not built. TCP retransmits after 200 ms and again after 400, so 1% loss would cause elections. |
| Elect when a connection from the leader closes | Not built. Raft replaces its connections at each membership change, and a proxy can reset one. |
| Commit 7eba2d3: a closed connection, 100 ms of silence, then any probe error before the timeout | 122 to 326 ms by its journal. A leader at its handshake limit also fails a probe quickly. |
| A closed connection, then `ECONNREFUSED` with no heartbeat meanwhile, or another session at the address | Chosen. Overload and loss cause neither, so it needs no period of silence. |

openraft refuses votes during the leader's lease, and has no call to end one. A leadership transfer to another node does
that, so each follower sends itself one. A pre-vote then needs a majority that has each seen the evidence. Candidates start
20 ms or three probe durations apart, in the order of their ids, since the first may have the shorter log.

## Costs

- Behind a proxy that accepts connections for a dead process, the timeout applies as before.
- Linux closes a process's sockets after it has freed its memory, so a large primary adds that time.
- An election now fits between two consecutive kills of a test, which failed one test in its first run. The harness's
  `kill_nodes` pauses all nodes first.

## On separate machines

The question that one machine cannot answer: with a real round trip of 3 ms, and a disk and cores for each voter, is the
write p50 within the round trip plus 3 ms, and are the gaps at full load within 300 ms and 1.5 s?
