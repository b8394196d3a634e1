# One slow replica throttled every sync of large documents

**Found by** an independent check of the fix for [the donor's memory](46-sync-kills-donor.md), which caused it.

**How it showed.** With 16 documents of 20 MiB, a replica on a fast link needed over 89 s in place of 1.2 s while one on 10 Mbit/s synced.

**Cause.** The first fix copied a large document whole, within a budget that all connections shared, and held the share until it was sent.

**Fix.** The sender holds no such copy. It announces the document's CRC, computed under the lock, and copies it in slices of 2 MiB. If the
slices have another CRC, an entry after the manifest has changed the slot, and the receiver leaves the document to the redo. The CRC decides no
version here: a torn document that passed would be overwritten by the same redo, or fail the verification.

The same check noted that a join had no timeout while heartbeats arrived. An origin now refuses after 10 s.

**Tests.** `send_large_documents_to_a_fast_replica_while_a_slow_one_receives_them` and `leave_large_documents_that_change_in_transit_to_the_redo`
in `crates/transfer/tests/transfer/large_data.rs`.
