# A blocked standard error stopped the node

**Found by** an independent check, as a lead from reading the code.

**How it showed.** With a full pipe as its standard error, as behind a stalled log collector, a node never answered `PING`.

**Cause.** Each thread wrote its own log lines, some of them under the lock of the lifecycle or on the path of a commit.

**Fix.** Unless standard error is a regular file, lines go to a queue of 1 MiB that one thread writes. Lines beyond that are dropped
and counted. The exit waits up to 2 s for the queue, which also takes the message of a failed start. A regular file is still written directly: it has no reader that can stall, and
a queue would lose the last lines at a crash.

**Cost.** A killed node can lose the lines that its reader had not taken.

**Test.** `tests/server/test_blocked_log_output.py`.
