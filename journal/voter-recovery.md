# A restarted voter takes a new Raft id, always

## Problem

Raft assumes that a voter remembers its votes and its entries. A disk restored from an image looks
valid, so the voter cannot know. With three voters: an entry is on A and B, A returns empty, B is
paused, and A elects C, which never had the entry. The planted defect `ReuseSessionId` is plain Raft,
and loses acknowledged writes in exactly this case. etcd's maintainers tell operators to remove such
a member and add a new one by hand (etcd issues 6982 and 10951), which requires knowing that the
disk was replaced.

## Options

1. **Keep the id where possible**: adopt the highest term of all other voters, stay passive until
   caught up, and take a new id only if a voter is unreachable. That is two recovery paths, of which
   the second is rare and so rarely tested. It also needs the leader to lower its record of a
   follower's progress, a gate in front of every vote and acknowledgement, and a special election
   that counts all voters.
2. **A new random id for every session.** Raft then sees only voters that stop for good, which is
   its textbook model. A restart costs two membership entries.

Option 1 was not built: option 2 is its fallback path, so it had to exist anyway, and a rejoin takes
about 10 ms on loopback.

## Choice

Option 2. Votes are never written to disk, since no id outlives its process. That also takes two
fsyncs out of an election, which matters while a checkpoint saturates the disk.

When the running ids are no quorum, **all** voters take part in a formation: each ends its session
and promises a generation, and the one with the latest log appends a membership of the new ids. The
first start of a cluster, every start of a lone primary, a restored backup and `FAILOVER FORCE` are
formations with other inputs, so the path runs in nearly every test.

Designs that were rejected on paper, each by a counterexample with at most one lost disk:

- **The winner starts alone and the others join it.** It would commit its uncommitted tail with one
  copy, show it to readers, and could then lose its disk. So all voters whose logs can be continued
  are in the first membership. Only if they are a minority, as with two voters of which one is empty,
  does the winner lead with fewer, and it acknowledges nothing until a majority has caught up.
- **Every restarted voter syncs as a read replica first.** A snapshot replaces its log, whose tail may
  be the second copy of an acknowledged write. So a voter keeps its log whenever the leader can
  continue it, and is told to follow only after the others have committed a new entry.
- **The new term is the highest seen plus one.** Votes are not stored, so an entry with a higher term
  can sit on a disk image that returns later and outranks committed entries. The upper 32 bits of a
  term are therefore the generation, which every voter stores before it answers.
- **One round of promises.** A voter could promise, join a still-living leader under another id, and
  acknowledge entries that the coordinator never sees. A second round that finds nothing changed
  proves an instant at which no old session ran.

## Costs

- With two voters, restarting the follower needs a formation, which waits 1.2 s for the leader to
  notice that it has no quorum.
- A voter that falls behind the log retention gives up its id too. If the primary dies before that
  voter has rejoined, writes wait for the primary to return, where plain Raft would send a snapshot
  from the third voter. Keeping the id through a sync was considered, but the new leader could not
  commit its first entry, and so could not confirm a position for the sync.
- Between "serving" and "voting" there was a window in which stopping the next voter cost the
  quorum. A restarted voter now serves only once it votes, so that a readiness check is enough for a
  rolling restart. An empty voter serves later by the time of its first checkpoint.

## A formation during a transfer

Every voter used to release its log for a formation, which also ended a snapshot transfer. A restart of the
primary needs a formation while a voter is recovering, so that voter fetched everything again. It now goes
on following. It has no session and stores only committed entries, so it can neither help the old group
commit nor hold an entry that the formation must overrule, and the second round still detects a changed log.

## Forced histories

A forced history is ordered by its wall-clock time, not by a counter: two nodes forced one after the
other from the same history would pick the same counter and never yield to each other. Logs of
different histories are never given to Raft, because the abandoned one may have the higher term.

`FAILOVER FORCE` is refused while the reachable voters can elect a primary. That first meant a running
majority in any reachable node's log. A random fault run with five voters removed three of them and
lost the primary before they had learned of it. Their old logs still showed a running majority, so
the survivor refused for good. A voter now counts only for a candidate whose log is at least as late
as its own, which is Raft's rule for granting a vote.

## A damaged state file

It first stopped the node, which a random fault run showed to be needless: the same voter recovers
from an empty disk. Moving the file aside is wrong, because a log without it is taken for a backup and
starts a new cluster. So it is recreated from the flags and handled as an old disk.
