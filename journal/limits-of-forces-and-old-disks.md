# What no rule can promise about forces and old disks

0.4.0 made three promises that the fixes of bugs 36 and 41 withdrew, and two expected failures remain. Each case below has two runs that a node cannot tell apart, in which the promises require different answers.

## A lone primary on an old disk

Run 1: the primary and its replica stop. The primary restarts, and the replica never returns, because replicas are removed by stopping them. The primary must serve.
Run 2: its disk is copied, it acknowledges a write, the replica hangs, and it restarts on the copy.

Disk, flags and clock can be equal. In `test_ambiguous_directories.py` the replica's host still accepts connections, so the primary could wait for a silent replica. But run 1 has such a replica whenever one hangs, and a fault of a read replica must not stop the writes. Nor would that help once the replica is down, or has joined after the copy. The test also expects the write from the restarted primary, while its only copy is on the paused replica, so no design passes it. Two voters are the fix.

## An old disk of a stopped primary that adds a voter

P is stopped and its disk is copied. Two processes then run on that disk in turn. One acknowledges write a, which the replica R holds. The other acknowledges write b, and adds the voter Q.

Run 1: the one with a came first, so P and Q have lost a, and must stop.
Run 2: the one with b came first, P later returned on the copy beside a new R, and then rejoined Q. P and Q are the correct group, and must serve.

Both lineages continue the same leadership at the same position, and neither names the other, so only clocks could order them. R keeps a in both runs. If the first process has any record in the leadership that the copy interrupts, [the ends differ](bugs/old-primary-adds-voter.md), and the group stops.

## Voters with their own disks and any flags

Run 1: A is forced after the loss of B and C, and restarts with `--voters A,B,C`.
Run 2: its disk is copied, B and C are added again, the three acknowledge a write and stop, and A restarts on the copy with the same flag.

A has the same disk and gets no message in both. One old disk of three is within the fault model, so it must wait in run 2, and therefore in run 1. No read replica can vouch for the disk, because it may have missed the later writes. Nor can a token outside the directory: the later writes may have been made on another host.

The same holds for a start that finds an interrupted force. The check `undone_force_damages_disk_mode_copy` repeats the force only if the start has undone it, and otherwise expects run 1 to serve. With the force repeated in both cases, as the manual says, it passes, and fails on 0.4.0.

An undoable tail was considered. The check kills the node once its vector files change, so it passes only if uncommitted vectors reach those files before the force takes effect, and are taken back after a crash. That needs an undo log for vectors, and readers that do not see applied records. The operator would repeat the force all the same.

So the check has two ways to pass. One is a start that serves, which loses a write in run 2. The other is that undo log, which changes no result that a client or an operator gets. `test_keep_a_copy_in_disk_mode_whose_force_is_killed_…` in `tests/storage/test_only_copy.py` has the same kill, repeats the force, and checks every key. On 0.4.0 it fails with the wrong vector digest.

## An emptied primary beside its replica

The check `replica_over_memory_limit_discards_only_copy` stops in its setup. It requires that an emptied primary without a name serves, while a replica with its data polls it. It would then answer that acknowledged keys are absent, although it has been told of them. That is the second half of bug 37. `test_keep_the_files_of_a_replica_over_its_memory_limit_…` pauses the replica until that primary leads, and then checks the same keys.

## `WITHPOSITION MIN` for a kept write

Run 1: the primary acknowledges a write at position p, and all voters crash before it has stored the commit, which takes up to 0.5 s. It is forced, and keeps the write.
Run 2: it is cut off before the commit, a successor acknowledges another write at p, and all crash. It is forced.

A client asks for p in both. An error in run 1 is better than a wrong answer in run 2. With two voters, or on a running follower of three, run 2 cannot exist, and p is accepted. Storing the commit after 20 ms was built and dropped: it only shortens the window.

## Positions of siblings that have not met

Each of two separate forces has the messages of a single one, so only the clock can separate their positions. With 1,024 positions for each millisecond, the earlier history reaches the later one's start after a million writes for each second between the forces. Any finite spacing is used up in the end, and positions below 2^53, which JavaScript clients read exactly, leave room for less than five times as much. 0.4.0 had the same overlap, and did not say so.

## A backup without a state, copied over a directory of its cluster

Its log and checkpoint are those that a node of that release has after a sync. The directory therefore equals one whose log and checkpoint are old, which must catch up. Nothing is lost, and a restore into an empty directory works.
