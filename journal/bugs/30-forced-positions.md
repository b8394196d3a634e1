# A later forced history started below an earlier one

**Found by** an independent check that followed up leads.

**How it showed.** Two replicas were forced one after the other. The second's positions were not above
the first's, so `WITHPOSITION MIN` returned the first's data on a node that had followed it. It took a
slow clock, or an earlier force within 70 minutes.

**Cause.** The first position was `max(parent + 2^32, clock)`. After one force the parent is near the clock,
so the first term won, and was equal for both.

**Fix.** The clock decides whenever it is ahead of the parent, with a gap of at least 2^20. The gap of 2^32
remains for a clock that is behind or unset. The forced node also starts above every node that it
reaches, or that polls it, within its first moments.

Adding the clock to the parent was rejected: it misorders chains of different lengths, and passes 2^53
at the fifth force. So was a jump whenever a primary meets a node that is ahead: that node might be on
the later history, and would then abandon it.

## The cluster's clock

We then argued that a node with a slow clock, and no node of the other history in reach, cannot know how far that history has
come. The argument forgot their common past: both nodes have followed one primary.

Each poll's reply now has the primary's time. A node advances that by `CLOCK_BOOTTIME`, and passes it on once it leads
(`consensus/src/cluster_clock.rs`). The first position and the rank of a forced history come from that time. Expiry does not use it.
`consensus.state` keeps it for the current boot, and as an offset from the wall clock for the next.

- A reply only bounds the time, by the poll's round trip. Taking it as exact would turn a pause of the process into an error.
- A primary whose clock is unset is ignored. Otherwise it would take the order away from nodes with right clocks.
- The first version kept only the offset. An independent check showed that correcting a clock then reversed the order,
  where the release had kept it: the offset of a node that was down no longer fitted.

**What no fix can give.** If a machine reboots and its clock steps meanwhile, it sees the same as in a run where that much time has
passed. That holds for a step that corrects the clock, for the primary's machine while the other node is down, and for a virtual
machine whose uptime stood still.

**Cost.** A force takes 0.25 s longer, and 0.6 s if a known node is silent. Two forces within about 0.5 s have no order.

**Tests.** `tests/failover/test_forced_order.py`; `crates/store/src/tests/forced_positions.rs`, with one expected failure.
`ignore_a_step_during_a_reboot` in `cluster_clock.rs` is the expected failure for the step.
