# Searches took the cores that writes needed

**Found by** the run of the main job at 20 million vectors.

**How it showed.** Searches took half of the primary's cores, and the write p99 rose from 88 to 1,165 ms. [Routers now avoid the primary](routed-searches-load-primary.md), but direct clients do not.

**Cause.** A short time slice lets a thread of a write preempt a search, but the kernel still gives both equal shares.

**Fix.** Both count the cores that they use. While the sum exceeds the node's, a search sleeps 1 ms after each slice, and its event loop goes on serving sockets. A replica counts its applier only
while it has a backlog. A higher niceness for searches was rejected: it would also apply against other processes, to the loop's sockets, and while a search holds a lock that a commit needs.

With saturating searches and 10,000 churn writes/s on six cores, three alternating runs had a write p99 of 1,270 to 2,243 ms before, and 168 to 286 ms after. That includes the [cheaper sweep](../write-cpu.md).

**Cost.** That node answered 310 to 450 searches/s in place of 700 to 760. During a bulk load that uses all cores, searches keep about a tenth of each.

At 18M, a primary whose writes had queued for seconds still spent 0.5 to 1.2 cores on routed searches. Its other threads left part of a core idle, and it got each read whose position the replicas lacked.
It now offers no core for 1 s after a whole batch of writes has waited, and an overloaded router no longer prefers it to a replica that lags. That left [two gaps](busy-primary-gets-routed-searches.md).

**Test.** `pause_after_each_slice_while_writes_use_all_cores` in `crates/server/src/admission/loop_turn.rs`.
