# Bug 24: an index below 512 KiB was not searched exactly

**Found by** an independent check that tested the commands' semantics.

**How it showed.** On 10,000 `FLOAT16` vectors of 24 dimensions (469 KiB), some default searches differed from the exact ones.

**Cause.** The cost model charges at least 128 bytes for a vector, and compared that cost, not the size, with 512 KiB.

**Fix.** It compares the size.

**Cost.** An index of vectors under 128 bytes is scanned up to a larger count.

**Test.** `search_up_to_512_kib_of_short_vectors_exactly` in `crates/store/tests/search/calibration.rs`.
