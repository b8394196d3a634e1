# Each `FT.ALTER` restarted all backfills

Found by an independent tester (a model), whose part was stress.

**How it showed.** While a client added fields to other indexes, the backfill of a million hashes never advanced.

**Cause.** The end of a pass ended every pending field of its indexes, so a pass had to begin again to cover a new field. It did so for any new schema version.

**Fix.** A pass remembers the schema version of its first step, and ends only the fields up to it. Later ones get another pass.

**Cost.** A field that is added during a pass over its index waits for the end of that pass.

**Test.** `finish_a_backfill_while_every_batch_adds_a_field`.
