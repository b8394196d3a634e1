# A force that was undone had already applied uncommitted writes

**Found by** an independent tester (a model), on consensus.

**How it showed.** A primary with writes in flight was forced, and killed before the reply. Readers had seen those writes, and its position fell after the restart.
In disk mode the vector files held them too, so the last copy of the data failed its verification for good.

**Cause.** The force took effect with its first record, which is planned on all earlier ones. So the host applied the uncommitted tail first, and the undo then took back commits.
The simulation's read check had been relaxed for exactly this window.

**Fix** (`pending_force.rs`). If the tail has a record, the force suspends the log's commit index. Once its election has ended, it writes to the state that it is irrevocable, and only then commits.
A process that finds that mark without the first record completes the force, at the position in the entry header, [once it may lead](reused-voter-addresses.md). The mark is an existing field, so no format changes.
That covers memory mode too, whose running checkpoint writes vectors in place.

**Rejected.** Hiding the tail from readers and from the flusher: a tail above the flusher's 64 MiB would block the force. Taking effect at the first entry: that brings back [nine fsyncs](../forced-histories.md#an-interrupted-force) in which a kill deposes a healthy cluster.

**Cost.** With such a tail the force takes two more fsyncs, and takes effect up to five before the reply instead of one. Release 0.4.0 undoes a marked force as before.

**Tests.** `undo_or_complete_a_force_that_inherits_uncommitted_records`. The simulated disk now fails any run that takes back the commit of a record, and the read check is strict again.
