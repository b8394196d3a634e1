# Two pauses of writes without a known cause

Found by the developers' own long runs, both on a machine with a load average of 300 or more. Neither lost a write or gave a wrong answer. Both are open.

- `tests/storage/test_random_limits.py` in disk mode, on four shared cores, logged batches of up to 33 s, and had one election in 30 minutes.
- A recorded history with five voters had no write for 6.3 s in a partition in which the primary kept two followers. It showed once, after Raft's clock had begun to scale with the round trip, so it may be a regression of that change.

**Test.** None: neither has been reproduced on purpose.
