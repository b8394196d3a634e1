# A rollback to 0.4.0 can exceed the memory

Found by an independent tester (a model) of memory. Open.

**How it shows.** Before `UPGRADE FINALIZE`, a node in 1 GiB admitted 3.4 times as many short `TEXT` values as 0.4.0 does. After a rollback, 0.4.0 was killed at every start. The files stay intact, and the newer release starts on them.

**Cause.** [Filter indexes](../filter-memory.md) now take less memory, and the limit counts only that.

**Untried.** Until the upgrade is finalized, the limit could count the sizes of 0.4.0. That would refuse all writes to the data of 0.3.0 that 0.4.0 could not hold.

**Test.** None, because it needs a binary of 0.4.0.
