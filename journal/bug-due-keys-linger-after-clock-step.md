# After a clock step, due keys vanished in steps, and writes to them were deleted

Found by an independent tester (a model): commands. It came with the fix of [bug 39](bug-39-late-expiry-after-clock-step.md). Partly fixed.

**How it showed.** The clock stepped back while a mass expiry was being freed, and 20,000 other keys then got one deadline. After it they vanished 32 at a time, for 23 s. An `HSET` on one of them kept the old deadline, and was deleted with it.

**Cause.** The catalog's time cannot hide a flagged key, so only the bounded step deletes it.

**Fix.** A batch first deletes the flagged, due keys that its transactions write.

**Still open.** Reads see the others, with a TTL of 0, until the steps reach them. Hiding them needs a second time in the catalog, in the expiry counts and in the filters. That was not tried.

**Tests.** `keep_a_write_to_a_key_that_became_due_after_the_clock_stepped_back`, and the expected failure after it, in `crates/store/src/tests/expiry.rs`.
