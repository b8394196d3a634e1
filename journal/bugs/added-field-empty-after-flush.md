# A field of `FT.ALTER` matched nothing after a reset script

Found by an independent tester (a model), whose part was writes.

**How it showed.** A batch with `FLUSHALL`, `FT.CREATE`, documents and `FT.ALTER` left the added field empty from its second run on.

**Cause.** `FLUSHALL` reset the schema version, and the `FT.ALTER` raised it to its former value. The planner took equal versions for an unchanged schema, and did not add the batch's documents to the field.

**Fix.** `FLUSHALL` keeps the schema version, as it keeps the catalog version and the table ids. No counter of the catalog repeats a value.

**Cost.** After an `FT.ALTER`, documents keep their two bytes of schema version also after a `FLUSHALL`. An index that 0.4.0 has left in this state must be created again.

**Test.** `test_index_an_added_field_each_time_that_a_reset_script_runs`.
