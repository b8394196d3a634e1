# An import without `--index` fills an index of another element type

Confirmed by a reviewer (a model), from a lead. Open.

**How it showed.** Three FLOAT32 vectors of 4 dimensions were imported under the prefix of a BFLOAT16 index of 8 dimensions.
The import gave no error, and the index held three meaningless vectors.

**Cause.** The import checks only the index that `--index` names. The node sees only the length of a vector, which is equal.

**Fix.** None was tried. The import could check every index that covers its prefix and field. With `--index` it refuses the file.

**Test.** `tests/known_issues/test_import_element_type.py`, an expected failure.
