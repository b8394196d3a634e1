# A lone primary on an old disk escaped its fence by adding a voter

**Found by** an independent tester (a model), on storage.

**How it showed.** The primary returned on an old disk, and got a second voter before its replica with later writes returned. The group went on with the old data. By reading the code: if the old primary had also been removed, the replica followed, and kept its writes in `abandoned/`.

**Cause.** A claim counted only if the claimant knew all the group's voters. That protects a correct group that has grown from the replica of a first voter on an old disk, which looks the same by its voters.

**Fix.** The lineages tell the two apart. One process commits all records of a leadership, so the branch that continues it from an earlier position than the other has lost commits. The claimant compares the two ends (`Lineage::outlasts_leadership`), and sends the result in an optional field. The group then stops if the claimant's log has only ever had one voter, and that is or was one of the group, which excludes a copy at another address. Such a claimant no longer follows for the removal of its voters.

**What failed.** The first version applied to any number of voters. An independent tester (a model) showed that removed voters on old disks also commit the entries that an ordinary failover has dropped. The mistaken branch then ends the leadership later, and its replica stopped the correct group. A lone primary has no failover.

**What remains.** Several old voters that add one are therefore not stopped: a replica that ends among such entries has the log of one that ends among lost commits. And if the disk was copied after the leadership's last record, the two ends are equal. [No rule decides that case](../limits-of-forces-and-old-disks.md#an-old-disk-of-a-stopped-primary-that-adds-a-voter).

A lone primary that has ever had another voter, by a force or a removal too, is not stopped either, as a further tester showed. That part can be fixed, by recording in the lineage which leaderships had one voter.

**Cost.** A group that has grown from an old disk stops until one node is forced, however long ago that was. Primaries and replicas of 0.4.0 ignore the field.

**Tests.** `tests/failover/test_old_lone_primary.py`, in both directions. The simulation's claims have the field, so its random runs show that it stops no correct group.
