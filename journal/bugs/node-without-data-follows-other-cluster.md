# A node without data followed or advertised another cluster

**Found by** an independent check of consensus and membership. The last case came from reading the code.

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
2. Without one, the nodes in the flags decide. Beyond [the earlier rules](empty-node-joins-original.md), a cluster that does not list the node as a voter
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

## Faults of that fix

**Found by** an independent check of the fixes for reused addresses and aliases. The first four rows are regressions. The rules here replace those above where they differ.

| How it showed | Cause | Fix | Test in `test_reused_addresses.py` |
|---|---|---|---|
| After a restore, a stopped voter of the original kept a replica from serving | A last answer never expired | It counts for 5 s | `test_follow_a_primary_once_a_tie_has_ended` |
| A replica refused its new seed after a second restart | A seed was new for one start only | That rule is gone: any seed can lead to a successor | `test_follow_a_new_seed_after_a_second_restart` |
| A replica refused its own voters, which had moved behind a load balancer | No seed was new | The same | `test_follow_moved_voters_through_an_unchanged_seed` |
| A silent seed beside three voters delayed each replica by 0.6 s | The check waited for all probes | A read replica stops at a majority of its seeds | `test_probe_no_seed_that_cannot_change_the_majority` |
| With a new seed and a running former cluster, the first primary to answer won | Both were acceptable | A known voter that answers wins, as it does for a replica with a checkpoint | `test_stay_with_a_running_primary_despite_a_new_seed` |
| One seed of the original beat three replicas of a backup that ran at a voter's address | They passed for the replicas of an emptied primary | An address that two answering clusters list is probed | `test_count_the_replica_of_a_new_cluster_at_a_listed_address` |

The fifth rule first required a voter that leads. The next check showed that an election during a resync then released a running replica to a reused seed.
`test_stay_with_a_cluster_that_has_a_voter_but_no_primary` covers that.

**What failed.** The check expected the new seed to win in the fifth row. Letting the flags decide did that in 6 of 6 starts, but then 6 of 6 replicas with unchanged flags
left their healthy cluster for a primary at a reused seed. So did the fix of the second row alone. After a second restart the two cases have equal disks and flags, unless
the stored format changes. So the manual says to empty the directory.

**What remains.** Each has an expected failure in the same file. No write is lost.

- A silent seed that could cause a tie still delays a replica by 0.6 s, or 1.2 s after a redirect. Stopping at half of the seeds gave 0.05 s, but a replica with one
  seed in each of two clusters then followed the first to answer, which is worse.
- A seed with a round trip of over 0.2 s counts as silent. Leaving the handshake out of the timeout (`probe_peer_once`) fixed the check's case, but raised the delay above
  from 1.2 s to 4.1 s. Any timeout leaves a distance at which a healthy seed equals a stopped one.
- A cluster that lists most seeds as its voters wins without a probe, even if another cluster runs at one of them, or another seed lists this node as a voter.
  Waiting for those probes is the delay of the fourth row.
- A replica in the first stage of a sync has stored and served nothing, so it is an empty node. The manual had claimed more.
- A replica that has served, and restarts without a checkpoint while its voters are silent, follows another cluster at a reused seed. The first fix had prevented that,
  and this part is undone: voters that have all moved share neither the cluster id nor an address with its stored commit, so it cannot tell them from another cluster.

**Cost.** A refusal ends 5 s after the right cluster falls silent. A replica that follows a successor waits up to 0.6 s for each redirect and for the primary if a former voter is silent.
