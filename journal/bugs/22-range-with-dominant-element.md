# A range lost matches when one element dominated

Found by an independent check, of recall.

Under `IP`, with a first element of 20 times the norm of the others, `VECTOR_RANGE` lost 10% of its matches.

An `IP` query is not centered, so that element sets the unit to which the query is rounded. The element hardly varies,
so it lies outside the quantizer's basis, and the error model scaled all noise by the part within the basis. The model
now has a term for the rounding of the part outside, for the query and for the code. It applies to re-ranking too.
The reported case finds 3,999 of 3,999 matches. On MiniLM embeddings a search reads 19 full vectors, as before.

Test: `keep_the_matches_of_a_range_when_one_element_dominates` in `crates/graph/tests/graph/precision.rs`.
