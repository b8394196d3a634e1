# Bug 41: import took large int32 ids for vectors

Found by an independent check: clients and connectors.

**How it showed.** A `.bin` file of row indexes above 2^23 was imported as float32 vectors.

**Cause.** Only subnormal bit patterns counted as integers.

**Fix.** Both directions use one bound: a file whose leading elements are all below 2^29, the bits of 2^-63, holds integers. The format has no type field, so indexes into more than 536 million rows still pass for floats unless the file is named `.ibin`.

The sample was first the file's first 4,096 elements, so leading rows of zeros hid the type. It now skips zeros wherever they end.

**Cost.** A file of nothing but zeros is read twice.

**Test.** `refuse_files_of_another_element_type` and `refuse_integers_that_follow_rows_of_zeros`.
