# Bug 55: vector files used up the descriptors

Found by independent checks: stress, and the operator's tools.

**How it showed.** With 600 indexes and a hard limit of 1,024 open files, a node in disk mode accepted no connection, and one in memory mode could not load its checkpoint.

**Cause.** Each vector file had two descriptors. A load kept all files open, and disk mode keeps them open for good.

**Fix.** A load opens a vector file for each chunk. In disk mode the files have a budget (`disk/src/descriptor_budget.rs`): half of the limit, with a second descriptor for direct I/O only up to a sixteenth. Beyond it a file cannot be created, which is the existing state in which the node says why and accepts deletes. Clients leave room for those files.

A cache that closes idle descriptors was rejected: Linux may forget a writeback error once no descriptor is open, and the next fsync would then report success.

**Cost.** In disk mode with a limit below 16,144, `--max-clients` is lower by up to 4,096.

**Test.** `tests/server/test_process_limits.py`.
