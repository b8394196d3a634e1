# Shipping the graph: link edits, slot ids and a torn copy

These four choices were made before any code, and every other entry builds on them. Only the first
alternative was built, because the rebuild fallback needs it. The figures are from later runs at 128
dimensions, on different machines; [Performance](../docs/performance.md) has their commands.

## The stream carries link edits

A ten-minute sync under 15,000 writes/s leaves 9 million changes to replay.

| A replica receives | Following 15,000 writes/s | Catching up | Recall against the primary |
|---|---|---|---|
| The writes, and searches for their neighbors itself, as a rebuilt node does | About 5 cores | At the rate of a bulk load, 35,800/s on 16 cores: over 4 minutes for that backlog, while more arrives | 0.011 apart in one run, since each node calibrates its own graph |
| The changed link words. **Chosen.** | 0.23 core | 1.40M/s on 16 cores: 7 s | The same graph and effort |

The price is a larger stream, about 500 bytes for each write beside its vector, and that all planning
falls on the primary.

## Links hold slots, and only labels hold document ids

A document id encodes a shard, so it changes with the shard count. With such ids in the links, a replica
would rewrite 32 words for each vector, each through a random read of the id map, and a missed one would
dangle silently. With slots it rewrites one label: 25 to 45 ms at 5M vectors. Link chunks are then equal on
all nodes, which is what lets a sync stripe across donors and relay between replicas.

## A snapshot is copied without locks, and repaired by a redo

| Option | Verdict |
|---|---|
| Hold writes during the copy | Stalls them for the whole transfer, which a slow replica decides. |
| Fork, or copy on write | Random link edits touch most pages within a long sync, so memory can double. |
| Copy the live tables, then redo the log over the copy. **Chosen.** | The donor grew by 117 to 143 MB at 20M. It needs every effect to be an overwrite, and a verification at the end. |

## A rebuilt graph stays on its node

A rebuilt node cannot apply the shipped link edits, because they overwrite words of rows that it does not
have. It plans its own, at the cost in the first table, until it has fetched the shared links. If its graph
replaced the shared one, every other node would have to fetch links too, so that happens only when no
voter with the shared graph can lead.
