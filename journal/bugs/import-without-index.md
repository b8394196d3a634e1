# An import without `--index` fills an index of another element type

Confirmed by a review, from a lead.

**How it showed.** Three FLOAT32 vectors of 4 dimensions were imported under the prefix of a BFLOAT16 index of 8 dimensions.
The import gave no error, and the index held three meaningless vectors.

**Cause.** The import checks only the index that `--index` names. The node sees only the length of a vector, which is equal.

**Fix.** The import checks the element type of every index whose prefixes overlap its own.

**Cost.** One `FT.INFO` for each index.

**Test.** `test_refuse_a_16_bit_index_that_is_not_named`.
