# Memory and disk limits, and giving space back

## Problems

| Input | Before |
|---|---|
| Vectors until `OOM`, default flags, 1 GiB cgroup | Killed by the kernel, and again at the restart: the limit equalled the cgroup's and counted only data |
| Fill `--max-memory 200mb`, delete all, write half as many | 0 of 32,000 accepted: a free slot counted as used |
| The same on a 500 MiB disk | 0 of 54,000 in memory mode, 16,000 in disk mode |
| A new index on a replica with a full disk, disk mode | The store was discarded: `apply` created the vector file, and any error there meant damage |

The full disk had three causes. Free slots kept their blocks. Up to 64 MiB of log stayed for good, because a shorter log justified no
checkpoint and the last segment is never purged. And all background work stopped, including the repair, expiry and drops that free space.

## The default limit

Peak resident MiB in a 1 GiB cgroup on 32 cores, filled until `OOM` with the new defaults:

| Data | `used_memory` | During the load | During a restart |
|---|---|---|---|
| 200-byte hashes | 546 | 637 | 787 |
| Hashes of 4 to 9 KB | 545 | 733 | 782 |
| 40 MiB values | 560 | 787 | 659 |
| `TEXT`, `TAG` and `NUMERIC` | 549 | 614 | 774 |
| 32 dimensions, disk mode | 448 | 566 | 853 |

We expected the load to set the peak, but the restart's redo does. In a 512 MiB cgroup the last row's node also *stayed* at 457 MiB with 134 MiB
of data. The log's cache held slices of 18 MiB read buffers, which kept the spare ones too, and mimalloc purges only during later calls.
With the cache copied and one purge a second it settles at 320 MiB. Redo batches of 1/64 of the limit, instead of 32 MiB, then lowered its
restart peak from 435 to 371 MiB, and that of the last row from 853 to 720.

A limit on resident memory alone was rejected: it would depend on what the allocator keeps, and a restart could need more than the process that
admitted the data. It remains as a second check, 64 MiB below the machine's limit.

## Free slots

| Option | Why not, or why |
|---|---|
| Count live slots only | A write to another index then grows the process by the size of all free slots. Not built. |
| Admit a write only if its own table has a free slot | Needs a cost estimate for each transaction, and the document's other bytes still grow. Other indexes get nothing. Not built. |
| Move vectors down and shrink the table | Each move is a graph insert, and slot counts that never decrease are assumed everywhere. Not built. |
| Return pages on each node by itself | The vector digest covers free slots, so the node's snapshots would fail verification. Not built. |
| **Leave free slots out of the count, up to a bound** | Serves scattered deletes. By itself it passed both refill checks above. |
| **Clear free slots in a record** | An effect that overwrites, so torn copies and redo need no new argument. Only this lets another index use the space. |

Only groups of slots that fill whole blocks are cleared, so memory and disk mode release the same bytes, and a loader finds them as zeros.
A table with released pages must give up huge pages, or the kernel would fill them again. So a window is cleared only if half of it is free:
at 768 dimensions, uniformly random deletes reach that at 84% (computed).

Repair frees slots in a scattered order, so the last deletes complete most groups. A pass first needed a whole window of new free slots. When
93% of 2,000 keys expired, the last pass then ran too early, and the file kept all its blocks. A pass now also starts whenever the used slots
have shrunk by a quarter since the last one. Churn cannot repeat that, unlike a lower threshold of new free slots.

Links, codes and labels of free slots are not returned. In disk mode they are all of a slot's memory.

## A replica over its limit

Exiting would loop under a supervisor, and pausing would serve ever older data without a way back, since the deletes are behind the pause.
The replica drops its store and asks for a sync, which is refused with the same sizes until the data fit. It stops at 1/8 plus 32 MiB over
its limit and syncs at up to 1/9 over, so a node with the primary's limit does neither too early, and the two do not alternate.

A replica whose disk is too small for the data still waits for an operator.

### A quorum must keep its stores

Followers first used the same rule. An independent fault run then lost the quorum with equal limits, and with it the deletes that would have
ended the outage: both followers stopped at one position. It took a primary in disk mode with followers in memory mode (32 MiB limit, after
23,000 vectors), or one transaction larger than the margin. By the code, a replacement quantizer's second code table could do it too.

| Option | Why not, or why |
|---|---|
| A larger margin | A transaction has up to 256 MiB, and modes differ by any factor. Not built. |
| A follower never stops, and the primary refuses writes | One small voter would make a large cluster read-only. Not built. |
| Stop if the other voters report that they have room | The reports are up to 250 ms old, so each would need the log index at which it was measured. Not built. |
| **Stop only if a quorum of serving voters has more memory** | Limit and storage mode do not change while a node runs, so two voters cannot each rely on the other. |

A follower that must stay reports it, and the primary refuses to add data. That replaced the exception for voters that start over their limit.
Read replicas with the primary's limit stopped all at once for the same causes, and now stay too.
