# A cluster has a declared name, and only `INIT` creates one

## Problem

0.3.0 inferred which cluster a node was meant for: from majorities of its seeds within 0.6 s, from
aliases, from the inode of its directory, from the id of a checkpoint and from changes of flags. That
was about 760 lines, and each fix added a condition. Directed tests still found three ways into
another cluster: a voter whose log had failed answered no probe, a forced primary kept announcing
itself to an alias, and a redirect without a state passed unchecked. The README listed six more.
All have one cause: an address, a flag or a timely answer stood for an identity.

## Options

| Option | Result |
|---|---|
| More inference | Rejected. Alone, an empty node at a reused address receives the same messages as an emptied voter. |
| Random ids only | They existed. An empty node has none, and a clone or an old disk has its original's. |
| A bootstrap flag, as in etcd, or a `format` step, as in Kafka and TigerBeetle | Rejected. In a StatefulSet it runs again on each lost volume. |
| A name in the handshake, and a command sent once, as in CockroachDB | Chosen. The check needs neither a log nor a timeout. |

## Rules

1. **Name.** Both sides compare it after the password proofs, on every service. It adds no round trip:
   the acceptor's name travels with its address, and the dialer's precedes its first request. A
   directory is bound to its name once it holds an entry or a commit of a cluster, so a mistyped name on
   an empty node or a backup can be corrected.
2. **Creation.** Whichever voter receives `INIT` passes it to the one with the latest backup, or else
   the lowest address. Its supervisor executes commands in turn, so exactly one of concurrent commands
   succeeds without a further protocol. `OK` follows the fsync of the first entry. Nothing records a
   pending `INIT`: before that entry a crash leaves no cluster, and after it an ordinary formation goes on.
3. **Address.** At another address, a directory starts as a read replica and is no witness. That reuses
   the paths by which a replica is admitted or forced, and adds no role. The state keeps the former
   address and role, so a mistyped `--advertise` on all voters is undone by a restart, without a force.

## What stays, and why

- **An unnamed lone primary adopts a new address.** Otherwise a change of `--port` in the quick start
  would need a force, and so would the upgrade of a container whose IP address has changed. Making
  the moved directory a new cluster was considered: it cuts off its replicas for good.
- **A lone primary that initialized itself still yields to a cluster that lists it as a voter.** It is
  the only cluster that a lost disk can create. All other claims across clusters are gone.
- **Two voters wait 3 s before they form a group on their logs.** That concerns old disks, which no
  name detects. It no longer delays a new cluster.
- **A replica without a checkpoint is bound by the id in its state.** It used to follow a "successor"
  that its seeds led to. It now refuses until its directory is emptied, like one with a checkpoint.

## Costs

- Voters that all move need `FAILOVER FORCE` and `VOTER ADD`. They used to form a group by themselves.
- A backup without a state, copied over a directory of its cluster, is an old disk. It used to be
  recognized by its checkpoint's id, except on directories of 0.2.0.
- Two clusters with one name and one password, or two unnamed ones on one machine, can capture each
  other's empty nodes. The seed majority used to prevent some of that.

## What failed

- Deleting the rule by which a moved directory stood for its former address also stopped the unnamed lone
  primary on a new port, since its log names no running witness. The planted defect `LeadAtAnotherAddress`
  showed that, by causing no violation.
- An unnamed lone primary that started at a former voter's address of another unnamed cluster was demoted
  in 1 of 3 runs under load. The probe arrived before its first commit, and the answer to its `Join` after it.
  A lone primary's first entry now binds it, and a node compares the cluster ids again before it obeys.
- In 1 of 20 runs, a replica was killed before its state had the cluster id, restarted without a checkpoint,
  and followed another cluster within the first tick. The last entry of its log now binds it from the start.
- Seed 614 of the first 900 failed: a second cluster with the *same* name made read replicas of voters that
  had not received `INIT` yet. That is the cost above, so this fault now ends once a node is empty.

## What `INIT` accepted at first

An independent check found three cases. None deleted data.

| Case | Effect | Fix |
|---|---|---|
| A copy of `abandoned/` under the original name | Two clusters with one name | It gets a backup's state before it gets its name |
| A backup without `checkpoint/` | `OK`, and a cluster that never serves | The coordinator must have loaded its backup. Other voters can fetch from it. |
| An emptied lone primary beside its replica | An empty cluster answers at the old address | `INIT` also probes each node that has polled this one, from 250 ms after the start, as a force does |

`FAILOVER FORCE` on a backup replied differently between runs. By reading, the reply depends on whether the backup has loaded,
whether a node of the original has made contact, and without a name on whether the node has initialized itself. Each path
refuses without a change or starts a new cluster id on the whole backup.

## Planted defects

Each is planted at a seam of the simulation, and a scripted scenario must fail with a safety violation.

| Rule | Defect | Scenario | Violation |
|---|---|---|---|
| Name | `IgnoreClusterName` | Empty voters of a second cluster at two listed addresses | A node has joined the other cluster |
| Creation | `InitializeWithoutCommand` | The first voters of a grown cluster return empty and alone | A second cluster |
| Creation | `BootstrapWithReplicas` | `INIT` on an empty first voter whose peers are now empty replicas | A second cluster |
| Address | `LeadAtAnotherAddress` | A clone of a lone primary starts while the original is down | The clone has joined a group |
| Address | `TrustMovedDirectories` | A stale voter, its clone and an empty voter restart | Another entry at a committed index |

The random runs send `INIT` to random voters, concurrently, until an entry is committed, while the first
faults occur. Each later step has a chance of 1 in 20 each of a repeated `INIT`, of a clone on a read
replica, and of a second cluster at a crashed node's address: empty, being initialized, or running under
the same name. A lost disk of a voter can also be a clone of any other node's.
