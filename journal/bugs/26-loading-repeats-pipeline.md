# Bug 26: `LOADING` made redis-py resend a pipeline

Found by an independent check: clients and connectors.

**How it showed.** A pipeline of `HINCRBY` and a search on an index that was being built applied the increment 4 to 9 times, without an error. Inside `EXEC` the error came back as a value.

**Cause.** redis-py maps the exact prefix `LOADING` to a `ConnectionError`, because a loading Redis runs no write. It then resends the whole pipeline, and it raises only `ResponseError` elements of `EXEC`.

**Fix.** An index that is not ready gives `LOADINGDATA`. One rule in `ReplyShape::write_result` covers the other sources: `LOADING` and `READONLY` are sent only as a whole reply, by a node that accepts no writes, to a burst of requests in which no write was applied. Otherwise they become `LOADINGDATA` and `NOREPLICAS`.

`TRYAGAIN` was rejected, because cluster-mode clients such as ioredis retry on it. The new prefix begins with the old one, so a program that tests `startsWith("LOADING")` keeps working.

The first version left the opposite order alone, as Redis does: a node that finishes loading in the middle of a pipeline refused its first half and applied its second. An independent check of the fix showed that every clean restart under load could apply that half twice. Writes that follow such an error now get it too, until the connection is idle. That refusal first expired after 1 s, so that a client which never pauses could write again; the next check sent a pipeline over a slow link, and its tail applied twice. Now the connection closes instead (`test_apply_nothing_of_pipeline_whose_start_was_refused`).

**Cost.** A redis-py program that catches `BusyLoadingError` for a new index must catch `ResponseError`.

**Test.** `test_report_loading_index_as_error_that_redis_py_does_not_retry` in `tests/server/test_pipeline_safety.py`.
