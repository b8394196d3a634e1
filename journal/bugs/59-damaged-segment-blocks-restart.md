# Bug 59: one damaged log kept all voters down

**Found by** two independent checks (consensus and history).

**How it showed.** The voter with the latest log had a flipped bit in a sealed segment. It won every formation, appended an
entry that raised its rank, and failed to start Raft. A voter whose last entry was damaged exited at every start, and so
did the first node of a grown cluster with any damage.

**Cause.** Only damage that opening the log finds was handled, and the flags decided whether the node had others to fetch from.

**Fix** (`cached_log.rs`). Any read can now report damage.

- Before the commit index, it counts as a purge up to that index. Those entries are on a majority, so the log keeps its rank.
  This also lets a lone primary start with damage before its checkpoint.
- Otherwise the log ranks as empty and is no witness. The node follows, and the stream replaces the entry or asks for a snapshot.
- A formation entry is appended only after the headers were read.
- The stored membership decides whether a node is a lone primary, which exits instead.

**Tests.** `simulation/log_scenarios.rs`; the random faults damage entries; `test_rejoin_as_the_first_node_of_a_grown_cluster`
in `tests/failover/test_identity.py`.
