# A Parquet export does not import beside two dimensions of one field

Found by an independent tester (a model) of clients and connectors. Fixed for `DIM`.

**How it showed.** Two indexes gave one field different values of `DIM`, as during a change of the embedding model. The import of the cluster's own Parquet export stopped with an error that named both. Nothing was lost.

**Cause.** The export has such a value among the row's other fields, and a null in its column. The import compared the indexes for that null too.

**Fix.** A null is skipped before any index is consulted.

**What remains.** Two indexes that read one field as `FLOAT16` and as `BFLOAT16` refuse an import in each format, because a list of numbers has no one encoding there. An import before the indexes exist works.

**Test.** `test_import_a_parquet_export_beside_two_dimensions_of_one_field` in `tests/interchange/test_export.py`.
