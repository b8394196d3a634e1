# An empty node without a name joined either of two clusters in its flags

**Found by** an independent check of identity. Release 0.3.0 took the majority of the seeds, and 78325929 removed that together with all other inference.

**How it showed.** An empty replica's seeds were two nodes of its own cluster, whose primary was down, and one of another. It served the other's keys, and advertised its nodes.

**Cause.** It followed the first primary that it found, and dropped the cluster ids in the other answers.

**Fix** (`topology/flag_nodes.rs`, `rejoin.rs`). An empty node first asks all addresses in its flags. While they belong to several clusters it joins none and says so, as a router does. An emptied voter still follows a primary that lists it as a voter.

**Cost.** A silent seed delays the first sync of a replica without a name by 0.6 s. A replica with a name asks nobody, because time-to-serve matters most and the handshake has compared the names.

**What remains.**

- If only the other cluster answers, the node sees exactly what one of its members sees.
- A backup of a release before 0.3.0, copied over a directory of its cluster, is not restored. Its files equal those of an old disk of the log and the checkpoint beside an intact state, on which a voter must catch up.
  0.3.0 told them apart by an id that it stored with each checkpoint, which an old disk has too. Such a lone primary now waits if a replica has later writes.

**Test.** `test_join_neither_of_two_unnamed_clusters_in_the_flags`.
