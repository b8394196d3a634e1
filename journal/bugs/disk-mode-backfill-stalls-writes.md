# One step of a backfill blocked all writes for seconds

Found by an independent check: limits and commands.

**How it showed.** In disk mode, `FT.CREATE` over 10,000 embeddings made another client's write wait 24 to 29 s on a loaded machine, and 5 s on 4 cores. The random test at the limits logged such steps of up to 34 s.

**Cause.** A step took 96 inserts for each core, whatever they cost. Until its quantizer is trained, a table in disk mode reads a full vector from its file for each distance. A process that gets fewer cores than it sees multiplies that.

**Fix.** A backfill starts with 4 inserts for each core, and at most doubles that with each step, up to 96 and to what the last step's cost allows in 250 ms. Planners in tests keep fixed steps, so that their records do not depend on time.

**Cost.** A backfill has four more steps at its start.

**Test.** `follow_the_cost_of_an_insert` in `crates/planner/src/backfill_pace.rs`. The wait itself is a time, so only the check's script shows it.
