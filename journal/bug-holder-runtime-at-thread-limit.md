# A holder's first connection aborts it at a thread limit

Suspected during the fix of [bug 56](bug-56-thread-limit.md), and confirmed by a reviewer (a model). Open.

**How it showed.** A read replica that had never lacked vectors was at `pids.max`. A `remote` replica connected to it, and it aborted
with "Cannot drop a runtime in a context where blocking is not allowed". It survived without the limit, and also at the limit if its own
sync had already started the holder runtime.

**Cause.** That runtime starts on first use, on an asynchronous thread (`cluster/src/holders.rs`). If tokio cannot start the workers, it
drops the new runtime before it returns the error. That drop panics, so the fallback to the stream's runtime is never reached.

**Fix.** None was tried. The runtime could start with the node, or outside the asynchronous context.

**Test.** `test_keep_running_at_a_thread_limit_on_the_first_request_for_vectors` in `tests/known_issues/test_holder_limits.py`, an
expected failure.
