# Two pauses of writes without a known cause

Found by the developers' own long runs, both on a machine with a load average of 300 or more. Neither lost a write or gave a wrong answer. Both are open.

- `tests/storage/test_random_limits.py` in disk mode, on four shared cores, logged batches of up to 33 s, and had one election in 30 minutes. At 2b01b3e, with seed 31, a batch of two writes took 51 s to commit and apply, and a later write had no reply for 120 s, which failed the test. A build with a higher priority, the same test in memory mode and three other loads shared the four cores then. The calibrator published the same result twice a second meanwhile; its searches may have slowed a sliced record.
- A recorded history with five voters had no write for 6.3 s in a partition in which the primary kept two followers. It showed once, after Raft's clock had begun to scale with the round trip, so it may be a regression of that change.

**Test.** None: neither has been reproduced on purpose.

A later run cut two of five voters off 32 times, with nine nodes and a compiler on four cores. One partition had a pause of 3.9 s, and there was one of 5.5 s
without any partition. Neither had an election or a slow commit: the primary logged 1.9 s of planning and 1.4 s of applying, and 5.4 s of planning.
So these two are no fault of consensus. What the planner waited for was not measured.
