# An overload under writes made a replica stop answering

**Found by** the run of the main job at 20 million vectors, and reduced by an independent tester (a model) of spikes.

**How it showed.** Under 9,000 writes/s, 15 s at 3.4 times the capacity left a replica with no timely answer at half of its capacity afterwards.

**Cause.** A search must learn of every write since its position, so its cost grows with its age. Sixteen long searches took turns in 9% of a loop, and so
aged 176 times faster than they ran. On the pool, a yield gave away a time slice of the kernel after each 0.1 ms, and a parked read kept its position for 3 s. Two costs also
grew faster than the age: each step of a cell scan went through all changes, and each changed hit through all records. Every stuck search blocked its connection.

**Fix.** [The age of a search is bounded by its own work](../age-of-searches.md), and both costs are incremental.

**Cost.** A long search can wait behind a longer one of its class, and can repeat up to 48 ms of work. In an overload, cheap searches get half of a core beside costly ones.

**Result.** On a quiet machine with 1M documents, in three alternating runs: timely answers in the overload were 0.62 to 0.87 of the capacity, against 0.25 to 0.33 in 0.4.0. At half the capacity afterwards, 0.94 to 0.99 were timely, against 0.17 to 0.20.

It returned with slower searches, until [learning of replaced links became cheap](../age-of-searches.md#later-the-catch-up-was-the-cost).

With [the limit on replies](overload-replies-take-seconds.md), the script passes three times on a quiet machine: 0.66 to 0.79 in the overload, and 0.93 to 0.99 afterwards.

**Tests.** `restore_the_same_words_from_merged_and_separate_deltas`, `discard_the_progress_of_a_waiting_search_once_writes_outweigh_it`,
`keep_the_position_of_a_long_search_young_however_many_wait` and `refuse_a_started_search_before_the_one_ahead_of_it_ends`.
The existing tests of equal answers under churn cover the incremental lists.
