# An export with a value that its index refuses did not import

Found by an independent tester (a model), whose part was the operator's tools.

**How it showed.** A hash with `price cheap` was written before `FT.CREATE`, whose backfill left it out of the index. Its export stopped an import into a cluster with the same index.

**Cause.** `HSET` refuses such a value, and no command could recreate what a backfill leaves.

**Fix.** An export puts a value that an index refuses in `__other_fields`. If an index of the target refuses a value of that column, the import checks the row's other values itself, and sends `_HSETUNCHECKED`. That recreates the hash, and each index then takes or excludes it as in a backfill. The record is an ordinary one.

Storing every refused value of an export was rejected: an index with another `DIM` would silently stay empty.

**Cost.** Other readers find such a value in `__other_fields`, and a null in its column. An export of 0.4.0, or a Redis, does not set it apart, so its import still stops and names it. The import cannot tell that value from one for an index with another schema, which it must report. `test_export.py` and `test_import_redis.py` each have an expected failure.

**Test.** `test_import_an_export_with_values_that_its_index_refuses` in `tests/interchange/test_export.py`.
