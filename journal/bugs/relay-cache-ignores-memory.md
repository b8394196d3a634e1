# A syncing replica kept 64 MiB for its peers without regard to its memory

**Found by** a review of the speed work. No failure was observed.

**Cause.** The cache of recently received key ranges had only a fixed bound.

**Fix.** It is emptied, and takes no part, unless twice its bound fits the free memory of the process. A peer's request is then exported anew.

**Test.** `keep_only_the_newest_parts_that_fit_and_none_while_memory_is_short`.
