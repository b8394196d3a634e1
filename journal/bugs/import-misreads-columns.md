# An import misread five kinds of column

Found by independent testers (models), whose parts were plain use and assumptions about other software.

**How it showed.** Coordinates and sizes became `FLOAT32` bytes. Tags with a comma merged. A duration kept its writer's unit. A named pandas index of consecutive ids was dropped. The deleted rows of a Hudi table came back.

**Cause.** Every unindexed list of floats counted as a vector, and the separator was checked only for a `TAG` field. The unit and the index exist only in the metadata of Arrow and pandas. Only Delta tables were recognized.

**Fix.** The first rows decide for a whole column: lists of several lengths, and short ones beside a longer vector, are text, which loses nothing. A first attempt decided by the longest list, and took a short matrix for text; an independent tester (a model) found both. An ambiguous comma is an error. Both kinds of metadata are read. Hudi and Iceberg tables are refused, also by their partitions.

**Cost.** An unindexed list with a comma in an element, which 0.4.0 joined, needs an index or `--columns`. A short second vector needs its index first.

**Test.** `test_store_short_lists_beside_a_vector_as_text`, `test_name_the_cause_and_the_row_of_bad_input`, `test_convert_every_kind_of_value`, `test_read_a_named_range_index_of_pandas_as_a_column` and `test_refuse_a_table_whose_files_hold_deleted_rows`.
