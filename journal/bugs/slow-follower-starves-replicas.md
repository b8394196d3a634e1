# A follower that sent slowly starved all read replicas

**Found by** an independent check of the fix for [the stream tree](57-stream-tree-collapse.md). The release has it too.

**How it showed.** With one follower left, whose outgoing link carried half of the stream, the replicas' lag grew without end.

**Cause.** The primary had no slot while any follower was current, however slowly that fed its children.

**Fix.** Once every current follower has fed a child too slowly, the primary offers what remains of two streams after its followers. More was
rejected: a primary whose link fits two streams would delay its commits. So replicas still lag if two followers both send slowly.
A third stream that ends once a follower lags was considered later. But reports do not tell slow followers from replicas that all lag by themselves, as in an overload, and the probe would then delay commits at the peak.

The check also noted that large batches make a growing lag fall now and then, which reset the count of stalled reviews. The count now
compares with the lag at its start.

**Tests.** `use_the_primary_if_its_only_follower_sends_slowly` and `replace_slow_top_relays_although_each_large_batch_lowers_the_lag` in
`cluster/src/topology/tree_tests.rs`.
