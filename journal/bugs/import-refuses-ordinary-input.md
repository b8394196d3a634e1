# An import refused ordinary input, and wrote invalid first rows

Found by independent testers (models), whose parts were plain use, the operator's tools and assumptions about other software.

**How it showed.** It refused a list of one null, a matrix in Fortran order, dates and booleans as partitions of `NUMERIC` fields, and two forms of zstd. It wrote rows although the fifth had `n/a` as a number.

**Cause.** A list of only nulls counted as a damaged vector, and the other forms were not read. The check of the first rows knew only the rules of vectors, and saw only the first batch of the first file.

**Fix.** Each form is read. The first 256 rows, of any number of files, pass the nodes' own check of values.

**Cost.** None.

**Test.** `tests/interchange/test_import_formats.py` and `read_the_rows_of_a_matrix_in_fortran_order`.
