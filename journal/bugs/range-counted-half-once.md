# One range seemed to count half of its matches (the checker was wrong)

**Found by** the history checker of an independent tester (a model), in one run under faults with a link delay of 10 ms.

**How it showed.** A voter counted 416 matches of a filtered `IP` range, and the checker expected 836. That one search lowered the node's recall of ranges to 0.983.

**Wrong guess.** The index was new and small, so the lower bounds of its codes were suspected. On one node, 118,000 such ranges found every match.

**Cause.** Half of the keys, 2,441, had expired 0.7 s before the reply. The checker takes the earliest time of the cluster that no read of a position contradicts, and a range with too few matches
contradicts none. So it still counted those keys. The record shows that they had expired: none of them is among the 40 hits of three nodes at that position, or the 40 hits of an earlier one.

**Check.** With the expiry in effect from that position on, the same record passes, and that range has every match. The product is unchanged.
