# `import --rename` of an object does nothing

Found by an independent tester (a model) of clients and connectors. It now gets a message.

**How it showed.** With `--rename metadata=m` the field was still `metadata.title`, with exit code 0.

**Cause.** The check of the names accepted an object, as `--columns` does, but only whole column names are renamed.

**Fix.** The check names the members and how to rename them. As for an unknown column, that is an error for Parquet and a warning for JSON Lines, where the name can be a plain value in a later row. Renaming all members at once would be a new feature.

A first version missed an object that is null in one row, which an independent tester (a model) of the fix showed.

**Tests.** `test_tell_a_renamed_object_from_a_column_with_the_prefix_of_another`, and a case of the table of refused files in `tests/interchange/test_import_formats.py`.
