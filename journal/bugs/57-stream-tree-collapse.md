# Bug 57: the stream tree collapsed onto the primary

**Found by** an independent check that tested syncs, and earlier by a run of 100 replicas.

**How it showed.** On capped links that fit two streams, one burst of writes, or 14 replicas that started
together, moved every replica to the primary. Its link was then overloaded for good. A relay with a slow link
starved its children.

**Cause.** The assignment was recomputed for each poll, and a replica that lagged by 1 s neither used a slot nor
offered any. Once all lagged, all got the primary. A replica also fell back on the primary by itself whenever its
upstream node took 300 ms for a first batch. Both rules added load exactly when there was too much.

**Fix.** The primary keeps the tree (`cluster/src/topology/tree.rs`), and a replica streams only from its assigned
node. Lag never frees a slot. A node moves for one of four reasons:

- Its upstream node is gone, or it reports that it cannot stream from it. After three such nodes it gets the primary.
- Its lag grows although its upstream node is current, or its upstream node has been the first lagging one of its path
  for 1.5 s. It then takes a free slot of a current node. Nobody can tell which end of a link is slow, so the interval
  between moves doubles until the lag ends. If no such slot appears for five reviews, it swaps places with its relay.
- Its upstream node has an excess child, which only that node could feed because the others have purged the entries.
- It is current and can rise by two levels.

A move finishes the batch in transit. The two ends now compare a hash of the last common entry and no longer the
entry: on paper, a replica that was moved after each copy of a 60 MiB entry would never have advanced. The delay by
tree level at the start of a sync is gone, because no node falls back on the primary.

The node list costs the primary traffic that is quadratic in the node count, about 3 MB/s at 100 nodes. Read replicas
now ask for it less often in a large cluster, every 1.4 s at 100 nodes.

**At scale.** Three voters and 30 or 100 replicas that started together, on one overloaded machine with links of 50 Mbit/s and a stream of
4 Mbit/s: one run with 30 and two with 100. All served, with no election and no failed write; the longest write took 0.97 s. After a burst, a
paused relay and a killed follower, every lag was under 1 s again within 12 s.

**Silent replicas.** A replica whose polls timed out kept its stream while its slot went to another. During the start of 100, one node thus
streamed to three or four for some seconds. Keeping such a slot for 15 s was tried and dropped: the primary cannot tell that replica from a dead
one, so replacing replicas one by one turned the tree into long chains. The sender now enforces the limit (`cluster/src/stream/slots.rs`). An
assignment names the other children of the upstream node, the replica passes that on, and a sender without a free slot ends a stream that is not
named. If all are named, the newcomer waits for up to 1 s, in which the primary moves one of them. A replica that cannot reach the primary thus keeps
its stream only until its slot is needed.

With that limit (19917aa), 30 and 100 replicas started together behind links of 50 Mbit/s, under a stream of 12 Mbit/s; 14 did so at 7bbf718. All served
with all vectors after 16, 22 and 37 s for 14, 30 and 100, with no election and no failed write. After a burst of 6 MB, a paused relay and a killed follower,
every lag was under 1 s within 6, 11 and 21 s. Polls of the replicas' `upstream` showed at most two streams for each node, except for one poll after the pause
in the run of 30, which showed three. Two runs of 100 at 3035d47 showed three and four. Such a poll is not atomic, so it can count a replica that has just moved.
Proxies that timed the bytes of each stream at its sender confirmed that: through a start, three pauses of relays and a killed follower, on uncapped links, no
relay among 14, 30 or 100 replicas sent to more than two at any time.

**What remains.** If both followers of three voters send slower than one stream, the read replicas lag. The primary takes none of them, because
its link may fit only the two streams that commits need, and a slow receiver looks like a slow sender. `tree_tests.rs` has an expected failure.
No rule on today's reports can fix it: until the primary takes a replica, they equal those of `keep_the_tree_while_all_replicas_lag`, which requires that it takes none. A follower would have to report a queue on its own link.

**Cost.** The messages of the stream and of the topology changed. A replica whose upstream node is cut off from it alone
moves after 2 to 4 s, where it used to try the primary after 300 ms of a failed reconnection.

**Tests.** `cluster/src/topology/tree_tests.rs`, those in `slots.rs`, and `tests/test_stream_tree.py`. The latter replaces a test of the delay
by tree level.
