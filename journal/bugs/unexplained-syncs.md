# Two syncs that did not end in time

Seen once each in benchmarks. Neither lost a write or gave a wrong answer. Not reproduced.

**How it showed.** A sync of 3M × 768 under churn had not ended after 170 s. Of 100 replicas, one did not serve in time; of 300, one did not report all vectors.

**The attempt.** `vecgraft bench time-to-serve --workload marketplace --dimension 768 --rows 60k --replicas 6 --write-rate 3000`, eight times, with all seven nodes and the
load on four cores. All 48 syncs ended, after 16 to 64 s, and the checker found no violation.

A second attempt started 16 replicas of 20,000 documents at once under 500 writes/s, nine times, in memory and disk mode, on eight cores at a load average of about 200. Every run ended without a violation or an exit.

**Likely causes.** On saturated cores the second stage moves only a few MB/s, because it has a low priority and yields to a lagging stream. Those 48 had about 250 MB each, and the first sync had 12 GB.
A replica with a data directory reports all vectors only after its first checkpoint, which took 50 s at 18M documents. Neither is confirmed for the original runs, whose logs were not at hand.

**Test.** None.
