# A later forced history started below an earlier one

**Found by** an independent tester (a model) that followed up leads.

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

**What no fix can give.** With a slow clock and no node of the other history in reach, the forced node
sees the same as in a run where that history is arbitrarily far ahead, so no position is above it in
every run.

**Cost.** A force takes 0.25 s longer, and 0.6 s if a known node is silent.

**Tests.** `crates/store/src/tests/forced_positions.rs`, with one expected failure.
