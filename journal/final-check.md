# The independent check of 0.4.0

A model that wrote none of the code listed the promises, read the changed code for triggers, recorded clients under faults, and checked the records.

## Promises

| Promise | Source | Checked by |
|---|---|---|
| P1: an acknowledged write survives any single failover, and power loss | Brief, [guarantees](../docs/guarantees.md) | History, ledger, multi-index history |
| P2: a node serves only one consistent position | Brief | The same |
| P3: each hit exists with the returned vector and fields | Brief | The same, and the command model |
| P4: positions never fall, also across restarts and on a router's connection | Brief | The same |
| P5: recall@10 is at least 0.95, and within 0.01 of the primary's; also with filters, and from the first query on | Brief, guarantees | History, recall scripts |
| A refused write is never applied, and any other at most once. After `READONLY` no later write of the pipeline is applied. | Guarantees, [commands](../docs/commands.md) | Ledger |
| `WATCH` loses no update, and a resent `WITHVERSION` applies once | Commands | Ledger |
| A router's connection reads its writes and never gets `READONLY`. The router recovers with its cluster. | [Router](../docs/router.md) | Ledger |
| The nodes' secret rotates while nodes restart | [Security](../docs/security.md) | Ledger |
| A cluster of 0.3.0 keeps its data through the upgrade's steps | [Upgrades](../docs/upgrades.md) | History during the upgrade |
| A backup restores the state of its position, and pruning keeps the latest | [Backups](../docs/backups.md) | Backup chain |
| An export imports to equal documents, across failovers and interruptions | [Import](../docs/import.md) | Round trip |

*History* is `vecgraft bench faults` or `record` with the marketplace workload. The other checks are scripts outside this repository.
The *ledger* moves balances between 40 accounts with `WATCH`, increments one unique key for each write, resends versioned writes and deletes a missing key.
It uses TLS, users and two routers. Transactions, searches and aggregations on every node must show the whole sum, and one state for each position.

## Findings

| Finding | Found by | Outcome |
|---|---|---|
| [A write got `NOREPLICAS` and was applied](bugs/refusal-behind-unchanged-batch.md). A router resent it, so it applied twice. | The ledger, in 3 of 139,000 writes. Reading the replier then gave a trigger that works every time. | Fixed in 15ec4d7a, and retested |
| [A router refused every node until its restart](bugs/router-keeps-ended-leadership.md) | The ledger, within 40 s on 15ec4d7a, which made it likely | Fixed in d75df215, and retested |
| [Filtered recall stayed at 0.94](bugs/filtered-limits-measured-singly.md) on uniform vectors, while `measured_recall` was 0.975 | A script for an earlier bug, whose control failed too | Fixed in d75df215, and retested |
| `backup prune` ordered by time, so a cut-off replica's backup displaced one with a higher position | Reading the draft | Fixed before it landed, and tested |
| Filtered recall was 0.93 until 100 filtered queries were measured, which took 12 s. The data are 100,000 uniform vectors of 128 dimensions under `L2`, 20 of them zero. | A script for an earlier bug | Fixed in ad7169d9, and retested |
| On those data, a replica that rebuilt its graph had a filtered recall of 0.967 after 8 s, which was 0.019 below the primary's. Two reruns had deficits of 0.014 and 0.005. | The retest on ae6d3e50. It passed on d75df215. | Open |

`bench faults` found none of these. Nearly all of its batches change data, and the first two bugs need a batch that changes nothing, such as a failed `WATCH`.

## Runs on one machine

The machine had 32 cores and a load average of 100 to 600, so none of its times mean anything.

| Run | Commit | Result |
|---|---|---|
| History on 120,000 real embeddings of 768 dimensions, one router, 16 faults | dc7dd52f | No violation in 108,000 writes and 124,000 searches. Recall 0.998. |
| History on 4M × 128, two routers, 10 faults | 20d47f79 | No violation in 314,000 writes and 86,000 searches. Recall 0.988 or more. Of 3,000 writes/s offered, 630 were acknowledged. |
| History during the upgrade from 0.3.0: stopped by `SIGTERM`; by `SIGKILL` | A draft of 33e211b2; cc1da17c | No violation, and no node synced again |
| Ledger before the fixes: four runs, and one between the fixes | 20d47f79; 15ec4d7a | Three passed. The others found the first two bugs. Two further runs ended on an error of the script. |
| Ledger: four runs of 170 to 300 s, of which one reached `--max-memory` | 93064494 | No violation in 584,000 acknowledged increments and transfers |
| Ledger: 150 s | ae6d3e50 | No violation |
| Command model: seven seeds | 20d47f79 to cc1da17c | No violation, after the correction below |
| Multi-index history with two, three and five voters: seven seeds | The same | Six without a violation, after the corrections below. One ended early. |
| 14 incremental backups from five nodes under writes and failovers, each restored | 8576883e, ae6d3e50 | All equal to the model |
| Four exports and imports of 40,000 unusual documents, with kills and failovers | 15ec4d7a, ae6d3e50 | All equal |
| Recall for four selectivities and `k` = 10 and 100, on MiniLM and three synthetic sets | d75df215, 93064494 | 0.964 or more |
| The 165 scripts of earlier bugs | dc7dd52f to 8576883e | 153 passed at once |

The other 12 scripts:

| Scripts | Cause | Rerun |
|---|---|---|
| 5 | A timeout of the script on the busy machine | Passed, with a longer timeout or on idle cores |
| 3 | The script lacked `INIT` or cluster names | Passed with them |
| 1 | The third finding | Passed on d75df215, and gave the last finding later |
| 1 | The fifth finding | Passed after the fix |
| 1 | It removes a voter while another is down, which is now refused | None |
| 1 | It demands that old voters notice a force that they cannot reach | Fails, as [documented](../docs/guarantees.md#undetectable-faults) |

The two random checkers were written for 0.3.0, and reported violations that were their own:

- Both expected keyword matches in key order. They no longer check that order, which is now by score.
- The history restored a backup without a new name and `INIT`. Later seeds did both.
- After a write with an unknown outcome, it took the first possible state that a reply allowed, and a range allows any state with more matches. That showed a range recall of 0.98.
  It now also rejects a range that misses over 5%, and the same two records have 0.9999 or more.
- The run that ended early gave a `remote` replica the failpoint `renumber`. Such a replica never rebuilds, so it synced for ever.

## Why separate machines

That machine loaded 4,200 documents/s, and had memory for five nodes of 4 million documents. Two questions remained:

- Do the promises hold at 20M × 128, where five nodes need 110 GB, and a sync or a restart lasts long enough to overlap checkpoints and failovers?
- Do they hold when a whole machine loses power, and its peers get no reset?

The smallest cluster for both has five nodes of 8 cores and 32 GiB, and one for the clients and routers.

## Runs on separate machines

The machines were virtual, with AMD EPYC cores. Each run was made once.

### Power loss

On 93064494, two clusters with TLS shared four machines: three voters and a read replica each, and two routers. One had 300,000 × 128, 5,000 writes/s and the history, and the other the ledger.
In 400 s, single machines lost power eight times, and all voters four times. One voter returned with an empty disk, and one with an old and damaged one. There were also partitions, pauses and a lossy network.

Neither check found a violation. The history had 1.87 million acknowledged writes, 1.04 million searches and a recall of 0.996 or more. The ledger had 263,000 acknowledged increments and transfers.

### 20M × 128

Three voters, two read replicas and two routers had the marketplace workload at 5,000 writes/s, with shard counts from 4 to 48.

| | First history | Second history |
|---|---|---|
| Commit; duration | cc1da17c; 620 s | ae6d3e50; 170 s |
| Faults | Both replicas joined under load, and the primary was killed during their sync. Pauses, three partitions, a killed router, a `remote` replica, an old disk, an emptied primary, `FAILOVER`. | After all nodes were killed, one voter was empty. A replica joined, and the other and the primary were killed. |
| Violations | None | None |
| Acknowledged writes; searches | 2.31 million; 1.23 million | 700,000; 264,000 |
| Digests compared; keys audited on five nodes | 50,968; none | 10,627; 112 million |
| Recall@10 of each node: unfiltered; filtered | 0.986 to 0.987; 0.992 to 0.993 | 0.979 to 0.982; 0.990 to 0.992 |
| Recall@100 of the unrelated queries, the lowest class | 0.955 over 135 queries | 0.949 over 58 queries, where 0.95 is promised |
| Exit status | 1: no audit | 1: background work moved the position throughout the 75 s for the final digests |

- Neither history compared the answers of idle nodes. After the second, all nodes had one position and one key count.
- The two replicas served 41 and 51 s after their start, through that failover. A voter served 24 to 46 s after a restart.
- The first history lacks the final audit of all keys. Background work moved the position for over 400 s after the load, so the comparison of idle answers timed out,
  and `bench` then skipped the audit. It no longer does. All five nodes had equal digests afterwards.
- The disks had 24 GB, which is less than the peak that [capacity](../docs/capacity.md) gives. The voter with the old disk used the space of its next checkpoint to catch up,
  and then failed every checkpoint. While the quorum needed it, writes that add data got `OOM`. A restarted read replica failed its checkpoints too. That is a [known issue](../docs/known-issues.md).

## Not checked

- 15,000 writes/s at 20M: a primary with 8 cores loads only 7,500 to 10,000 documents/s.
- Backups to S3, imports from Redis or from foreign Parquet files, roles against each command, and a rolling upgrade to a later cluster version. Only their authors' tests cover these.
- Steps of the wall clock, and the Kubernetes manifests.
