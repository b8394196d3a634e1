# The first request for vectors aborted a holder at its thread limit

Suspected while bug 56 was fixed, and confirmed by a model that reviewed the tests.

**How it showed.** A node at its `pids.max` aborted when a replica without vectors connected to it.

**Cause.** The holders' runtime started on first use. If its workers cannot start, tokio drops the half-built runtime, which panics on an asynchronous thread.

**Fix.** The runtime starts with the node.

**Cost.** Up to nine idle threads.

**Test.** `test_answer_first_request_for_vectors_when_no_thread_can_start`.
