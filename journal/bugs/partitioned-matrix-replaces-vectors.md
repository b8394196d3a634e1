# A matrix in a partition directory replaced all stored vectors

Found by an independent tester (a model), whose part was the operator's tools.

**How it showed.** A second import of `language=en/vectors.npy` overwrote the first without `--first-id`.

**Cause.** The check compared the first field by name, which was the partition's column.

**Fix.** It compares the vector's field.

**Cost.** None.

**Test.** `test_keep_the_stored_vectors_from_a_matrix_in_a_partition`.
