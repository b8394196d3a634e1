# A tag prefix lost the space beside its `*`

Found by an independent tester (a model), whose part was clients and connectors.

**How it showed.** `@name:{new\ *}` matched `newark`.

**Cause.** The part was trimmed at both ends, like a whole tag.

**Fix.** Only an end without a `*` is trimmed.

**Cost.** None.

**Test.** `test_keep_the_space_beside_the_star_of_a_tag`.
