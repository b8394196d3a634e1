# One range counted half of its matches (open, not reproduced)

**Found by** the history checker, in one run under faults with a link delay of 10 ms.

**How it showed.** A voter in memory mode counted 416 of 836 matches, for an `IP` range of radius 0 with a filter of two tags. The index had been created during the run, over existing keys.
That one search lowered the node's recall of ranges to 0.983. Three of the other 4,219 ranges missed matches: 9 of 23, 2 of 133 and 1 of 232.

**Cause.** Unknown. An index of that size is searched by a scan of its codes, so their lower bounds or the list of candidates are the suspects.

**Tried.** On one node without faults, 19,000 such ranges under updates found every match. So did 99,000 with that query and a filter of two tags, on 98 indexes that were backfilled and grew meanwhile.

**Test.** None, because no case repeats it.
