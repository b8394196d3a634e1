# Replicas discarded writes that a loading primary's old disk lacked

**Found by** an independent check of the operator's tools, and one that checked histories.

**How it showed.** A lone primary returned with a disk that lacked the last write. While it redid its
log, its replicas deleted their data and synced from one another.

**Cause.** Until its first record, the primary reports its old lineage, of which any later state counts
as a prefix. The stream ended with a conflict, which the follower treated like a purge.

**Fix.** A prefix is replaced only once the primary's position has reached it
(`PrimaryView::plan_replacement`). A snapshot is accepted on the same condition, so a new replica does
not copy the lost writes from an old one.

**Cost.** Under writes, a sync starts one poll later.

**Test.** `keep_data_that_is_ahead_of_a_primary_with_the_same_lineage` in `crates/lifecycle`.
