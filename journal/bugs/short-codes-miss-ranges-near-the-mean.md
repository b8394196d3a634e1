# A range around the mean of the data missed matches

- **Found by** an independent tester (a model), on search, before short codes were released.
- **It showed** as 0.86 to 0.94 of the matches of a `VECTOR_RANGE` whose query is an average vector, where 0.99 is promised.
- **Cause:** every margin of the test of a short code was proportional to the query's distance from the quantizer's center. The rounding of the bytes for the norm and the residual is not.
- **Fix:** the test allows half a unit of each, and a range also the rounding of the code's own norm.
- **Cost:** a few more codes are measured.
- **Test:** `accept_codes_at_the_threshold_of_a_query_at_the_center` in `distance`.
