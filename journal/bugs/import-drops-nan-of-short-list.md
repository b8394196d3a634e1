# An import drops a NaN from a short Parquet list

Found by an independent tester (a model) of clients and connectors. Fixed.

**How it showed.** `[10.5, NaN, 3.5]`, in a column without an index, was stored as `10.5,3.5` with exit code 0. A null, and a NaN in JSON Lines, gave an error.

**Cause.** The Parquet reader keeps a NaN in a list of floats. The rules for missing elements were applied only to general lists, and the join then skipped it.

**Fix.** A list of floats with a NaN that is no vector is converted to a general list first, so each format has the same rules.

**Test.** `test_treat_a_nan_in_a_short_parquet_list_as_a_null` in `tests/interchange/test_import_formats.py`.
