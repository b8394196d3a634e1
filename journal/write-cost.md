# What a write costs on text embeddings

## Problem

A 16-core primary could not sustain 15,000 writes/s beside 5,000 searches/s on `--distribution text --fields` at
3M × 768. The profile below is from 500,000 rows on 8 cores of a busy, shared machine, at 5ac28ac.

| µs of CPU for each write | Bulk load | 40% inserts, 30% updates, 30% deletes |
|---|---|---|
| Neighbor search and its pruning, ahead of the plan | 88 | 90 |
| Completing hints: new points, and pruning again | 37 | 18 |
| Links back, with 9 prunings of full rows for each insert | 64 | 38 |
| Delete repair: 1.4 to 2.3 relinked rows for each delete | | 83 |
| Audit | 16 | 13 |
| Commands, encoding and the check before a proposal, on the pipeline's thread | 8 | 12 |
| Apply, on the applier's thread | 12 | 22 |
| Calibration | 24 | 7 |
| Checkpoints | 6 | 14 |
| Sockets | 4 | 45 |
| Total, with the rest | 301 | 370 |

The two serial rows allow 29,000 mixed writes/s on any number of cores, before the parallel stages of the same cycle. They
were the limit, and not the total. [Publishing in slices](sliced-publication.md) has the applier's part.

## Less work for each insert (6e732ab)

- **Exact distances only among the unresolved candidates.** Three near-duplicates made a pruning read the vectors of all 55
  candidates. That was 1.5% of the prunings. Now only those below the codes' noise floor are measured exactly, and rank first.
- **Such an insert is pruned ahead too**, unless it has an equal vector. One hint in ten had left its pruning to the plan; now none does.
- **New points are measured exactly only if their code is near**, instead of all 6,500.
- **A hint has its code, and the position that its search saw.** The plan encodes nothing, and skips the batches that the search could reach.

They were not measured apart. Together with the new apply, a closed loop of mixed writes fell from 325 to 349 µs to 237, and a
load from 291 to 301 µs to 271. The graphs are no worse. Distances for recall 0.95, 0.97 and 0.99, one graph each:

| | Fresh, before | Fresh, after | Three turnovers, before | After |
|---|---|---|---|---|
| `text`, 100,000 | 1,269, 2,273, 7,559 | 1,257, 2,114, 7,457 | 1,377, 2,433, 8,268 | 1,295, 2,267, 7,499 |
| Real, 62,000 × 768 | 1,496, 2,142, 4,305 | 1,468, 2,089, 4,301 | 1,451, 2,104, 4,091 | 1,477, 2,076, 4,182 |
| Real, 120,000 × 384 | 1,466, 2,293, 5,977 | 1,426, 2,225, 5,829 | 1,505, 2,273, 6,219 | 1,520, 2,221, 5,803 |

## Cheaper repair costs searches

Relinking is the largest item after the search, because rows of text embeddings have about 24 links by nature and so all count
as sparse. Both variants change only constants in `candidates.rs` and `repair.rs`, and the seeds of the traversal.

| Relinking | CPU for each replaced vector: `text`, 768, 384 | Distances at recall 0.97 after three turnovers |
|---|---|---|
| **From the entry points, beam 64, below 26 links** | 249, 236, 236 µs | 2,267, 2,076, 2,221 |
| From the row's own links, beam 32 | 266, 250, 260 µs | 2,636, 2,081, 2,524 |
| The same, below 22 links | 179, 152, 176 µs | 2,908, 2,263, 2,493 |

I expected the narrow beam to halve the cost of a relink. It saved nothing, probably because it leaves rows sparser, so that more of
them are relinked. The third row saves 30% of a write and costs 9 to 28% of every search, so the rule stays.

## Overlapping commits

A commit needs one round trip and one fsync, the primary's own running beside the follower's: an estimated 0.2 ms on loopback and a memory
file system. An empty record took 0.6 ms there, so the handoffs between five threads cost more than the hardware.

Three voters at 15,000 writes/s, 300,000 rows, 10 cores for the primary, in the calmest three seconds measured. A batch had 87 writes:

| Commands | Graph | Encoding and check | Commit | Apply | Replies and handoffs |
|---|---|---|---|---|---|
| 0.31 ms | 1.18 ms | 0.61 ms | 1.46 ms | 1.89 ms | 0.26 ms |

The commit is a quarter of the cycle, so it is not what remains, and planning on a speculative state was again not built. Since that
measurement the graph, the check and the vectors split into tasks of 50 to 200 µs (fa0223f); the machine was too busy to time that.
The next steps would be to apply a small record's filter edits in parallel on the primary, which blocks its searches for longer, or
behind the cursor under a lock of their own. A kernel for all pairs of a row's codes would save an estimated 5% of a mixed write.

## Short batches overtake the repair

With searches saturating a 5-core primary, the longest stage of a batch of 12 to 50 writes was the wait for the prepared repair: 1.4 to 7.3 ms,
against 0.7 to 4.1 for the plan. Its helpers compete with the searches, and every batch waited for them.

A prepared step was bound to the digest of the graph, but it only needs the sweep to stand where the step begins: during a sweep no link to an
expiring node is created or moved, and each row's hash is checked anyway. So the step now runs on a pool of its own, and up to four short
batches are planned meanwhile without sweeping. Their deletes lengthen the next step. A full batch still waits.

The machine was too busy to confirm the gain. Seven alternating runs at a load average of up to 800 gave a median write p50 of 38 ms with
overtaking, 49 ms without it, and 60 ms with overtaking on the global pool; beside 10,000 searches/s they gave 89, 89 and 65 ms.

## Before and after

One run each on 8 cores, alternately, at a load average of 55 to 65: `bench peak-writes --voters 1 --search-rate 3000 --rows 300k --distribution text
--dimension 768 --fields --seconds 6`. The new build was 5a3b286.

| | 5ac28ac | After |
|---|---|---|
| Writes/s in a closed loop; beside the searches | 12,600; 11,400 | 32,700; 27,100 |
| A replica's searches/s while it follows 15,000 writes/s, to idle | 0.62 | 0.89 |
| Its catch-up rate, writes/s | 48,000 | 127,000 |

On 6 cores at 4,000 writes/s, in five alternating runs, there was a cost. Beside 10,000 searches/s the median write p99 fell from 93 to 46 ms. But with
searches in a closed loop it rose from 64 to 148 ms, while the searches rose from 13,800 to 20,900/s. Searches that wait for the lock no longer
leave their cores to the writes, which is the likely cause; it was not separated from the noise.
