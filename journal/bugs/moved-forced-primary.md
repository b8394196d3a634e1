# A forced primary with a new address never contacted the old voters

**Found by** an independent check (operator).

**How it showed.** A read replica restarted at another address before or after its `FAILOVER FORCE`. The surviving voter
never learned of the forced history, and later formed a second cluster with two recreated voters.

**Cause.** A move discarded the node's whole state and the log's membership, and drew a new cluster id.

**Fix** (`resolve_move` in `identity.rs`). A read replica that moves changes only its address. A lone primary that moves
keeps its cluster id and the voters that it must contact. Only a group of voters at new addresses is still a new cluster
for consensus, because nothing relates its addresses to the stored ones.

**Test.** `test_demote_the_old_primary_from_a_promoted_replica_that_has_moved` in `tests/failover/test_identity.py`.
