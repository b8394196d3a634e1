# A cut JSON Lines export imported without a message, and a corrupt Parquet file aborted

Found by an earlier independent check (a model).

**How it showed.** A single file that ended at a line break was imported with status 0. Some Parquet files with one changed byte ended the import with a panic.

**Cause.** Only a directory had a manifest. The Parquet library indexes slices by lengths from the file.

**Fix.** The export writes its line count as 48 spaces and tabs before the first object. A header line or an added member would be data to pandas and to 0.4.0, and a second file is lost in a copy. A panic hook names the Parquet file, and exits with 1.

**Cost.** A single JSON Lines export is always copied once. To import its first lines alone, the white space must be removed. Exports of 0.4.0 have no count.

**Test.** `test_refuse_an_export_that_is_cut_at_the_end_of_a_line` and `test_name_a_corrupt_parquet_file_that_makes_the_library_panic`.
