# A request above the limits, or a slow commit, made redis-py repeat writes

Found by an independent check, of clients and connectors.

**How it showed.** A pipeline had an `HINCRBY`, a request of over 64 MiB or 1,048,576 arguments, and any further command. The counter rose by 11, and the caller got a `ConnectionError`.

**Cause.** The node sent one error and closed, so the last command had no reply, and the client resent them all.

**Fix.** Such a stream is still well-formed. The node answers that request with an error, discards its bytes and goes on. Inside `MULTI` it aborts the transaction.

The first fix refused the rest of the pipeline, as for [the client budget](client-budget-repeats-writes.md). An independent check showed that a client that never pauses then got that error
for every later command. It also showed that the budget's own refusal never reached its limit of 60 s, because that was checked only after a pause.

Another, of recorded histories, suspected that an eviction inside such a request counts the rest of its bytes as requests. It did: one request got 201 errors. Both now share one counter.

**Cost.** A client that sends only the header of such a request gets its error at once, but its close only after 5 s.

**Test.** `test_refuse_only_the_request_that_is_above_its_limits`, `test_answer_each_request_after_an_eviction_inside_an_oversized_one` and `test_close_an_evicted_connection_whose_client_never_pauses` in `tests/server/test_oversized_pipelines.py`.

## A commit that outlasts the client's timeout (open)

The same check sent an `HINCRBY` in a `MULTI` of 90,000 vectors, on three cores. It took over 5 s, and applied 3 to 7 times. A copy that its successor has overtaken
[is now refused](timed-out-write-overwrites.md), but one that has started cannot be withdrawn, and RESP gives a request no identity by which the node could tell the next copy
from a new request. `test_apply_a_write_once_whose_commit_outlasts_the_timeout_of_its_client` in `tests/known_issues/test_resent_pipelines.py` is expected to fail.
