# The first hard queries had too little effort

Found in an earlier round.

On 250,000 uniform vectors of 64 dimensions, after 8 s of easy queries, the first uniform queries got 0.93.

Once 100 queries were measured, only their mean decided, so easy ones lowered the effort to the least. The stored vectors
counted only as groups, a level higher and with a tolerance of two standard errors.

Now the mean of the stored vectors must reach the target at any time. They stand for the queries that have not come yet,
so the least effort grows with the size exactly where the data makes that necessary. A least effort by size alone was not
built: each level costs a third, also on embeddings that do not need it.

The cost is that easy traffic on hard data no longer gets a lower effort. Queries that are much harder than both the
stored vectors and all earlier queries still rely on the least effort until 32 of them are measured.

Test: `keep_the_level_that_the_stored_vectors_need_while_the_queries_are_easy` in `crates/calibration/src/selection.rs`.
