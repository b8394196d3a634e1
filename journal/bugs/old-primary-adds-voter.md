# A lone primary on an old disk escaped its fence by adding a voter

**Found by** an independent tester (a model), on storage.

**How it showed.** The primary returned on an old disk, and got a second voter before its replica with later writes returned. The group went on with the old data. By reading the code: if the old primary had also been removed, the replica followed, and kept its writes in `abandoned/`.

**Cause.** A claim counted only if the claimant knew all the group's voters. That protects a correct group that has grown from the replica of a first voter on an old disk, which looks the same by its voters.

**Fix.** The lineages tell the two apart. A lone primary has no failover, so if it restarts at an earlier position than the other branch has of its leadership, it has lost commits.

- A new leader reads its log back to the last record. If it has written those entries itself and has ended each term as the only voter, its nonce begins with a fixed tag of 16 bits (`continues_lone_primary`).
- The claimant looks for that tag in the group's leadership after the last shared one, compares the two ends (`Lineage::find_early_end`), and sends the result in an optional field. The group then stops, and the claimant no longer follows for the removal of its voters.

- Without the tag, the same holds if the claimant's log has only ever had one voter, which the group has or had (`PeerState::proves_old_disk_of`).

A copy at another address gets no tag. Nor does the successor of a failover that removes the other voters before its first record.

**What failed.** The first version applied to any number of voters. An independent tester (a model) showed that removed voters on old disks also commit the entries that an ordinary failover has dropped. The mistaken branch then ends the leadership later, and its replica stopped the correct group.

The second required that the claimant's log had only ever had one voter. A further tester showed that this excluded a primary that was forced, had removed its other voters, or had added one after the copy of its disk.

The third had only the tag. Another tester started 0.4.0 on a founder's old disk and upgraded it, which the second had stopped. So both rules apply.

**Rejected.** A field in `Leadership` would need a second encoding of the catalog and of `checkpoint.history`, and would be absent before `UPGRADE FINALIZE`. A tag on each leadership that begins with one voter misses the primary that has removed the others, since a removal begins no leadership.

**What remains.** Several old voters that add one are not stopped: a replica that ends among dropped entries has the log of one that ends among lost commits. And if the disk was copied after the leadership's last record, the two ends are equal. [No rule decides that case](../limits-of-forces-and-old-disks.md#an-old-disk-of-a-stopped-primary-that-adds-a-voter). There is no tag either if an earlier release has started on the old disk, or if the last record is purged or unreadable; then only a founder is stopped.

**Cost.** A group that has grown from an old disk stops until one node is forced, however long ago that was. Primaries and replicas of 0.4.0 ignore the field. A lone primary reads its last record once more, and its nonce has 48 random bits. One of 65,536 nonces of an earlier release has the tag by chance, which matters only in the run that broke the first version.

**Tests.** `tests/failover/test_old_lone_primary.py`, in both directions, and for a founder, a forced primary, and one that has removed or added a voter. The simulation's claims have the field, so its random runs show that it stops no correct group.
