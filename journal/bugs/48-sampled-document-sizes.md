# Bug 48: one large document reserved the whole disk

**Found by** an independent check that tested resource limits.

**How it showed.** After one hash of 16 MiB, a 4 GiB disk counted as full at 54 MiB of data.

**Cause.** A snapshot's size was extrapolated from 32 documents of each stripe, and the first slot was always among them. The disk
reserve for the next checkpoint is that size. A large document in any other slot was not counted at all.

**Fix.** Each stripe counts the bytes of its documents. The manifest's mean is that sum divided by the slot count, so the total is
off by a few bytes for each slot at most.

**Test.** `size_a_snapshot_by_counted_bytes_whatever_the_order_of_the_documents` in `crates/transfer/tests/transfer/large_data.rs`.
