# A node without data followed or advertised another cluster

**Found by** an independent tester (a model) of consensus and membership. A developer found the last case by reading the code.

**How it showed.** In the first five cases, a node of another cluster ran at a former voter's address.

| Node | Effect |
|---|---|
| An emptied voter with `--replica-of`, two of whose three seeds were healthy | It served the other cluster's keys |
| A replica that restarted before its first checkpoint, and had the address only from its log | The same; its position fell from about 3,050 to 2 |
| An emptied voter, between its primary's verdict and the snapshot | It followed the new cluster that the emptied primary began |
| An emptied voter that refused the other cluster | It listed that cluster's node to Sentinel clients, and sent a new replica there |
| A replica that was loading an intact checkpoint | It named the other primary to a Sentinel client, which wrote there |
| A replica of a forced history that restarted before its first checkpoint | It followed the abandoned primary |

**Cause.** The topology client knew its cluster only from a store's lineage. Without one it accepted the first primary and every redirect, although
consensus had a stored commit, or could probe the flags.

**Fix.** A node without a lineage asks each node that it polls for its consensus state, and `check_peer_cluster` (`empty_node.rs`) decides, for primaries and redirects alike:

1. A stored commit names the cluster and the earliest acceptable history.
2. Without one, the nodes in the flags decide. Beyond [the earlier rules](bug-empty-node-joins-original.md), a cluster that does not list the node as a voter
   needs more of them than any other has. A node that falls silent keeps its last answer, so a restart of the right cluster reverses no refusal.

An empty node also no longer passes on the addresses of its flags, in a redirect or in `SENTINEL SENTINELS`.

**Options rejected.**

- Comparing the stored commit with the lineage in the reply needs no new field, but the two cluster ids are unrelated numbers.
- Rule 1 without exceptions would strand a replica whose lone primary restarts empty, or whose voters all move, since both change the id. So a replica that has
  nothing to load also accepts a cluster that has all its former voters' addresses, or a voter that this start added to `--replica-of`.
- Counting all seeds would let the replicas of an emptied lone primary outvote it. Nodes whose voters are all voters of the candidate do not count.

**What remains.** An empty node to which only another cluster's primary has answered within 0.6 s follows it. It has the disk, the flags and the messages of a new
replica of that primary whose other seeds are down, as after `FAILOVER FORCE`, which must sync. No write is lost.

**Cost.** Three new fields in the topology messages. An empty replica waits up to 0.6 s for each redirect and for the primary, if a seed that is no voter neither
answers nor refuses. After a tie it follows nobody until it restarts with other flags. A replica without a checkpoint whose voters have all moved needs
an empty directory, unless that start adds a new address to its flags.

**Tests.** `tests/failover/test_reused_addresses.py`, where the last case of `test_follow_the_cluster_that_most_seeds_belong_to` is the expected failure, and
`follow_only_the_cluster_with_the_most_seeds` in `empty_node.rs`.
