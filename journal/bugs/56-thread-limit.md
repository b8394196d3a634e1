# Bug 56: `SAVE` aborted the process at a thread limit

Found by an independent check: stress and guards.

**How it showed.** With `pids.max` at the node's thread count, `SAVE` panicked.

**Cause.** tokio's `spawn_blocking` panics if it has no blocking thread and cannot start one. Idle ones ended after 10 s. Every use of it had the fault.

**Fix.** Each runtime starts one blocking thread when it is created and ends none, so a task waits in the queue instead. The holders' runtime had [the same fault](holder-runtime-at-thread-limit.md).

An independent check of the fix found a second site: `spawn_task` dropped its new runtime in an asynchronous caller if the thread could not start, so a new replica aborted the primary. The thread now starts first.

**Cost.** Idle blocking threads keep their stacks.

**Test.** `tests/server/test_process_limits.py`.
