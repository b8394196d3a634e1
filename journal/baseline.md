# Baseline

`baseline` is commit 42c0387, the first on which the main job was run at full test size.
Later versions are measured against it.

`vecgraft bench time-to-serve --rows 20m --shards PRIMARY:REPLICA`: 20M × 128, a lone primary, 15,000
writes/s, 2,000 checked searches/s on each node, a 60 s hold. Primary, replica and load generator
share one 32-core EPYC virtual machine that has AVX2 but no AVX-512. One run each.

| Shards | Time-to-serve | Raw copy | Ratio | Sync mode | Digests | Recall@10, primary / replica |
|---|---|---|---|---|---|---|
| 16 → 48 | 3.14 s | 1.04 s | 3.0 | graph | equal | 0.977 / 0.977 |
| 16 → 4 | 4.61 s | 1.08 s | 4.3 | graph | equal | 0.980 / 0.979 |
| 48 → 7 | 2.78 s | 1.09 s | 2.5 | graph | equal | 0.975 / 0.975 |
| 4 → 24 | 3.03 s | 1.11 s | 2.7 | graph | equal | 0.977 / 0.977 |
| 16 → 48, link capped at 10 Gbit/s, 10 s hold | 13.43 s | 10.82 s | 1.24 | graph | equal | 0.981 / 0.981 |

Lag and search rate held in these five runs, and none of their 1.1 million answers was wrong. A sixth
run saturated a 12-core replica with searches (36,000/s at recall 0.974). It served after 5.2 s and
gave no wrong answer, but did not pass the hold check; its lag peaked at 489 ms.

What the run showed besides:

- The load took 571 s (35,000 inserts/s).
- During the sync the primary used 8 to 13 cores for writes, searches and the snapshot together.
  Afterwards the write p50 was 15 to 37 ms. Planning links is the cost; see `write-batch-latency.md`.
- While the replica synced on the same cores, the primary's write p50 rose to 0.4 to 1.3 s. On the
  capped link it rose from 65 to 129 ms.
- Resident memory was 16.1 GB for 13.1 GB of raw bytes after the load, and 17.3 GB after churn.
- A replica's peak during the hold was at most 1.03 times its memory at the start of the hold.

## Commit 07765e1 against it

Three alternating runs of 16 → 48 shards on one data directory, with a 5 s hold, on the same kind of
machine: 2.44, 2.50 and 2.50 s against the baseline's 2.55, 2.52 and 2.83 s. The median gain of 2% is
barely outside the baseline's range. The work in between was on verification, which is about a tenth
of the time; the transfer, which the receiver's CPU limits, did not change.
