# After a clean stop, the leader keeps the voter's Raft id

## Problem

A restarted voter [takes a new Raft id](voter-recovery.md), and the membership change needs a quorum without it. With one
voter of three down, a clean restart of another therefore stopped writes until the first returned.

## Options

| Option | Result |
|---|---|
| A marker of the clean stop on the disk | Rejected. An image of an earlier clean stop has the same marker. |
| Let the leader alone admit the new id | Rejected. A deposed leader and an old disk would be a quorum without the last writes. |
| The stopping voter sends its id, vote and last log id to the leader, which returns them once, to a log that ends there | Chosen, from commit 7eba2d3. The memory of a running process is never rolled back. |

## Changes to 7eba2d3

- A voter resumes only in the holder's cluster and history, and not on a restored or superseded log.
- The lifecycle ends a redo at `joined_index` while no primary answers polls, because that entry postdated the process. For a
  resumed id it can be days old, so a checkpoint with newer vector files would be verified too early and dropped as damaged.
  The index is now at least the last one of the stopped session. This was found by reading.
- A session whose Raft or log has failed is not sent.

## Evidence

The random simulation stops voters cleanly, and returns some with an empty disk, a clone, or the image of an earlier stop.
A scripted case makes the old disk decide an election, and fails with each planted defect: `ResumeSessionTwice` and
`ResumeOnOtherLog`.

## Limits

Writes still pause while two of three voters are down. If the holder restarts too, all voters are needed, as before.
