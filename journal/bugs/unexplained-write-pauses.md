# A pause of writes without a known cause

Found in long runs, on a machine with a load average of 300 or more. It lost no write and gave no wrong answer. Open.

A recorded history with five voters had no write for 6.3 s in a partition in which the primary kept two followers. It showed once, after Raft's clock had begun to scale with the round trip, so it may be a regression of that change.

**Test.** None: it has not been reproduced on purpose.

A later run cut two of five voters off 32 times, with nine nodes and a compiler on four cores. One partition had a pause of 3.9 s, and there was one of 5.5 s
without any partition. Neither had an election or a slow commit: the primary logged 1.9 s of planning and 1.4 s of applying, and 5.4 s of planning.
So these two are no fault of consensus. What the planner waited for was not measured. Plans then had
[no bound in time](graph-repair-stalls-writes.md), which may explain them.
