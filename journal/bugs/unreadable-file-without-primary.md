# An unreadable sector ended a node at each start, and nodes did not return to their files

**Found by** an independent check of storage. These are the cases that [the earlier fix](read-errors-stop-several-nodes.md) left.

**How it showed.**

1. After a restart of all voters, one with an unreadable log or state exited at each start, and the others waited for it.
2. Voters that had asked for a snapshot after read errors kept waiting when the primary was lost, although their own files could be read again.
3. By reading the code: a node without a checkpoint moved its unreadable log aside for the primary of any cluster with several voters.

**Cause.** Only a primary could prove a file redundant, and there is none before all voters run. The wait for a snapshot had no way back. Without a checkpoint there was no lineage to compare.

**Fix.**

1. A start repeats the read for 20 s (`damaged_log.rs`). The file then counts as damaged, but only if what it held has a copy:

   | Unreadable | Moved aside if |
   |---|---|
   | `consensus.state` | The log can be read. The node starts as with a damaged state. |
   | `log/status` | Always, and alone. The segments hold every entry. |
   | A segment | The state and the status can be read, and one of several voters has usable data and a log that reaches the commit index in that status (`log_copies.rs`) |

   So an outage of the whole disk changes no file, and an old and a lagging voter do not pass for a copy. Those were the losses of [the first attempt](read-error-at-start-loses-log.md).
2. Without a primary, the node reloads its files unless a donor has promised a snapshot. A voter stops following, which leaves it as after a start.
3. The primary must have the cluster id that the node's state names.

**What failed.** The first version also accepted a lone primary whose log reached that index. An independent tester (a model) let one pass it with other writes, on an old disk, and the replica gave up the only copy of 100. Another did the same with one failed read beside several voters that all had old disks, so a leadership later than the checkpoint now counts only after the 20 s.

That was not enough either. [The rule that replaced it](unreadable-log-yields-to-old-disks.md) supersedes the row of the segment and step 3.

**Cost.** Such a start takes 20 s, in which the node answers nothing.

**Tests.** `tests/storage/test_unreadable_files.py`. One of its tests had required the exit of a voter, and now requires that a short failure changes no file.
