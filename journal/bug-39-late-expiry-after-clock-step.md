# Bug 39: after the clock stepped back, `PEXPIRE 500` lasted 30 minutes

Found earlier, and documented as a caveat.

**How it showed.** The primary's clock ran an hour ahead, 30,000 keys expired, and the clock was corrected while they were being deleted. A new deadline then became the last of theirs.

**Cause.** One time in the catalog hides all keys that expire at or before it. An earlier deadline would have hidden its key at once, so it was raised.

**Fix.** Such a deadline is stored with its top bit set, which puts it above any bound; no client can give a time that high. `TTL` masks the bit. The background step deletes flagged keys that are due, and removes the flag once the bound has fallen. Making `EXPIRE` wait for the hidden keys was rejected, because deleting millions takes minutes.

**Cost.** Records and manifests have version 3. Flagged keys that are due together vanish in steps, not at one position.

**Test.** `neither_revive_nor_lose_a_key_when_the_clock_steps_back` in `crates/store/src/tests/expiry.rs`. It asserted the late expiry, and now asserts the exact times.
