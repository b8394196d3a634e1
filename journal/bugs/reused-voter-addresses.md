# An old disk leads alone if the later voters have the addresses of removed ones

**Found by** an independent check, in [the fix for the current `--voters`](old-disk-ignores-voters-flag.md). It is open.

**How it shows.** A adds B and C, removes them, and adds voters at those addresses again. It restarts with `--voters A,B,C` and a disk from between the
removal and the second addition, while B and C are unreachable. It acknowledges writes until they reach it.

**Why no rule prevents it.** Take a second run that ends after the removal, in which the flag was updated after the first addition only. A's disk, flags and
messages are equal in both. The manual promises that the stored membership overrides the flag, so A must lead in the second run, and does in the first.

**Considered.** Waiting whenever the flag differs from that of the last start: it differs in both runs. Waiting for every address in the flag: each
restart after the removal of a dead voter would then block.

**Test.** `test_wait_with_an_old_disk_for_voters_at_reused_addresses` in `tests/known_issues/test_ambiguous_directories.py`, an expected failure.
