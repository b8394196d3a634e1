# redis-py's float `timeout` and `max_idle` are refused

Found by an independent tester (a model) of clients and connectors. Fixed.

**How it showed.** `Query.timeout(500.0)` got `ERR invalid TIMEOUT '500.0'`, and `cursor(max_idle=30.0)` the same for `MAXIDLE`. redis-py types both as `float`.

**Cause.** Both were parsed as integers.

**Fix.** One function parses these milliseconds as any number that is not negative, and rounds it up, so that no positive time becomes 0.

**Test.** `test_accept_the_float_times_of_redis_py` in `tests/test_aggregation.py`.
