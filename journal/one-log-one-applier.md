# One log and one applier on every node

## Problem

A node can be a lone primary, a voter or a read replica, and it changes between these while it
runs: `VOTER ADD`, `FAILOVER FORCE`, a voter that returns with an empty disk, a deposed primary.
Each role needs to receive a snapshot, redo, verify, rebuild, checkpoint and donate. Written per
role, that is three copies of the code that P2 and P4 depend on.

## Options

1. **Raft's state machine owns the store.** The library calls `apply` and moves snapshots through
   its own install call; read replicas have a second path. The parallel, striped, relayed transfer
   would have to be wrapped in the library's snapshot interface, and a voter that has installed a
   snapshot counts toward commits at once, before it has verified it or written it to disk.
2. **Read replicas are Raft learners.** One path, but the primary sends every byte to every learner
   and tracks each. At 32 replicas and an estimated 20 MB/s of records that is 640 MB/s.
3. **The log is the only interface.** Raft, or the stream follower, appends entries and advances a
   commit index. One thread reads committed entries and applies them. A voter that is empty or too
   far behind runs as a read replica until it has caught up and has a checkpoint, and Raft is then
   started on that same log.

None of this was measured; the choice was made on the number of states to get right.

## Choice

Option 3. `cluster/src/applier/` is the whole life of a store in straight-line code, the same for
every role, and consensus needs only three calls from its host. The cost is one more thread handoff
per commit (Raft to applier), and a log on disk even for a replica without `--data-dir`, which uses
a temporary directory. That log is also what makes the backlog of a long sync cost no memory on the
receiver, and what lets any replica relay the stream.

## Details that were not obvious

- **Verification has to wait for the cluster's commit index.** A crash during a checkpoint leaves
  in-place vectors that are newer than the last completed checkpoint's upper bound. The first idea
  was a durable high-water mark written before the vectors, but the bound is unknown until the copy
  ends. Those vectors only ever come from committed records, and a node must reach a confirmed
  commit index before it serves anyway (P4), so it verifies there.
- **A write that changes nothing still needs a quorum.** `HSET k f 1` on a deposed primary that
  holds `f = 1` plans no record, while the new primary may hold `f = 2`. Acknowledging it would lose
  the write. A batch without a record therefore confirms leadership before it replies.
- **A returning node does not drop its uncommitted log tail up front.** The tail can hold an entry
  that was committed through this node's own acknowledgement. The follower skips entries that it
  already has and truncates only where a committed entry differs.
- **A snapshot fixes S when its manifest is taken**, together with the catalog and the slot counts.
  Every chunk then has the same lower bound, slots created later need no chunk, and any node that
  has applied S can serve vector and link chunks.
- **Unusable local links are fetched before they are rebuilt.** The first version rebuilt on every
  graph damage. The fault driver then showed an intact node rebuilding for 45 s, only to adopt the
  shared graph 0.4 s later: it had restarted across a new graph epoch. Dropping the store and taking
  a full snapshot would be simpler, but turns a voter with intact documents into one with an empty
  disk. The applier now repairs the labels, fetches only the links while it keeps applying, and
  rebuilds if no node supplies them within 5 s.
