# After a clock step, due keys vanished in steps, and writes to them were deleted

Found by an independent check: commands. It came with the fix of [bug 39](39-late-expiry-after-clock-step.md).

**How it showed.** The clock stepped back while a mass expiry was being freed, and 20,000 other keys then got one deadline. After it they vanished 32 at a time, for 23 s. An `HSET` on one of them kept the old deadline, and was deleted with it.

**Cause.** The catalog's time could not hide a flagged key, so only the bounded step deleted it.

**Fix.** At first, a batch deleted the flagged, due keys that it wrote, which left the reads wrong. Generations of hidden times then replaced the flag: see bug 39.

**Tests.** `keep_a_write_to_a_key_that_became_due_after_the_clock_stepped_back`, and the test after it, in `crates/store/src/tests/expiry.rs`.
