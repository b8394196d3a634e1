# A node gave up an unreadable log for one that lacked its writes

**Found by** two independent testers (models), on storage and on the core. [The fix of bug 45](unreadable-file-without-primary.md) had introduced it: 0.4.0 exits and loses nothing.

**How it showed.** In each case the only copy of acknowledged writes ended in `log.damaged/`.

1. Several voters returned on old disks. A replica with later writes could not read a segment for 20 s, and followed them.
2. A forced primary restarted with its former `--replica-of` while the superseded primary still ran. One failed read made it follow.
3. By reading the code: a voter took another on an old disk for a copy if that lacked only the last write, because the stored commit index lags.

**Cause.** The node guessed. It took several voters for proof against old disks, and its checkpoint for its latest history, although a force or a later leader shows only in the log and the state.

**Fix** (`log_copies.rs`). Voters lose a commit only in a formation, so the node gives up a log only for a group that has not formed since the node's last commit.

- From cluster version 5 on, the state has a commit of the last leader, stored one tick after each change. Before that, the commit of the last change of voters serves beside a primary.
- The other node must have that history and generation, and either still name that leader's random session, or share a checkpoint that includes the commit. The generation alone proves nothing: two formations on one image get the same.
- Without a primary, only a voter gives up its log, and the other voter must reach the last index that it has fsynced.
- An unreadable state proves nothing, and neither does one with a pending force. A lone primary never gives up its log.

This also fixes a part of the rest of bug 45: a replica that has followed a restarted lone primary now starts beside it.

**What failed.** At first a proof beside a primary took effect at the first failed read. A third independent tester (a model) showed that the log can be the only second copy: the third voter lagged, and the primary then returned on an old disk. No file is now moved before its reads have failed for 20 s.

**Rejected.** Advancing `known_commit` at each change of the leader needs no new field. But a node would keep the commit of a group on old disks after leaving it, and then veto the formations of the correct voters.

**Cost.** One write of the state on each node after a change of the leader, outside the failover's path. Each such start takes 20 s. These nodes exit again, as in 0.4.0, and need an empty directory:

- a replica that was down while all voters, or the lone primary, restarted;
- after a crash of all voters, one whose log was the longest;
- a node without a checkpoint since the last change of the leader, if that leader has restarted while the node was down. The third tester found this one;
- before `UPGRADE FINALIZE`, a voter without a primary, and any node if the voters have all restarted since their last change.

**No fix exists** for the first two without an fsync of a second file for each append. In run 1 the node's segment ends where the others' logs do, or with an uncommitted entry. In run 2 it has one more committed write, and the others have images from before it. Every readable file is equal, because the status follows the segment.

**Two fixes for the third were worked out from the code and not built**, because neither has a proof that it loses no write:

- Storing the first index of the generation. A lineage proves that two logs share their records, but not the entries without a record that begin a generation. A checkpoint among those also fits a second formation on old disks. The present rule has that gap only until the next change of the leader, and this one would keep it for the whole generation.
- Storing the sessions of all voters, and not only the leader's. A follower offers one session to any leader of its generation, so two formations on one image can both name it.

**What remains.** A power loss can leave a voter's status 0.5 s behind, and a kill in the instant after an fsync by that batch. If its log is then unreadable for 20 s, it is a damaged disk of the fault model, and writes of that time are lost if a second voter has an old disk. Wrong bytes have the same effect.

**Tests.** `tests/storage/test_unreadable_files.py`. Each of the four exits, and that of a lone primary, is a strict expected failure there.
