# A transient read error stopped the only voter until a restart

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Reads failed with `EIO` for 3 s on a lone primary in disk mode. It answered `LOADING` for good, and the manual's advice
for that state, to restore a backup, would have dropped writes that a restart brings back.

**Cause.** The one reload met the same error, and every error counted as damage.

**Fix.** The only voter repeats the load every 2 s if the system failed a read of its checkpoint, its log or its vectors. Wrong or missing bytes
still end it. A node with a complete log replays that instead, and one of several voters fetches the data as before.

An unreadable manifest no longer ends a start; it counts as a damaged one.

**Open.** A second independent tester (a model), of storage, showed two more cases. Each has an expected failure in the same test file.

- Voters whose reads all fail together drop their stores, and need a restart. Their files stay. A reload would have to be ordered with a
  snapshot that may be promised meanwhile, which was not attempted.
- A node exits if it cannot read its log or its consensus state at a start. Treating that as damage was rejected: after a short outage of
  shared storage, all voters would set their intact logs aside.

**Cost.** None.

**Test.** `test_serve_again_once_reads_succeed` in `tests/storage/test_vector_file_faults.py`.
