# Bug 39: after the clock stepped back, `PEXPIRE 500` lasted 30 minutes

Found earlier, and documented as a caveat.

**How it showed.** The primary's clock ran an hour ahead, 30,000 keys expired, and the clock was corrected while they were being deleted. A new deadline then became the last of theirs.

**Cause.** One time in the catalog hides all keys that expire at or before it. An earlier deadline would have hidden its key at once, so it was raised.

**Fix.** The catalog has one such time for each *generation*, and a deadline is stored in the first generation that does not hide it. Every generation expires by the same code. The first fix had a flag in place of generations, and no time for flagged keys. An independent check showed that 20,000 of those vanished 32 at a time, over 23 s. A clock offset in the catalog was rejected, because older absolute deadlines would then pass early. Making `EXPIRE` wait for the hidden keys was rejected, because deleting millions takes minutes.

**Cost.** Records and manifests have version 3. There are 32 generations, so that a stored time stays exact in the filter index. A deadline is late only after 32 steps back, each during a mass expiry whose keys are still stored.

**Test.** `neither_revive_nor_lose_a_key_when_the_clock_steps_back` in `crates/store/src/tests/expiry.rs`. It asserted the late expiry, and now asserts the exact times. `hide_at_one_position_the_keys_that_are_due_after_each_step_back_of_the_clock` beside it makes five steps, and the random histories step the clock back too.
