# A deposed primary planned beside its successor's records

Found in the logs of failovers by two developers (models).

**How it showed.** A primary that had just been deposed logged "a batch cannot be planned ahead" with a wrong digest. A debug build would have aborted. No such batch can commit, because its leadership has ended.

**Cause.** A plan that runs beside `apply` can tell only the effects of its own pending records. And a store that had passed all their positions counted as having applied them.

**Fix.** Such a plan begins only if the store continues the last record that its planner made. The first record of a leadership waits for a running plan, and no plan begins during it.

**Cost.** One uncontended lock for each such plan.

**Test.** `plan_nothing_ahead_during_or_after_the_first_record_of_a_successor`.
