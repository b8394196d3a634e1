# A sync in two stages: presence, passes and what must wait

## Problem

A sync filled the wire, and took at least as long as a raw copy. At 768 dimensions 94% of its bytes
were full vectors, which a traversal never reads. The replica can serve before they arrive only if they
can be added to a table that is being searched and written, without ever replacing a newer vector.

## Decisions

**A checksum decides, not a log position.** The first stage loads each slot's checksum and marks the
slot absent. A late vector is installed only if its slot is still absent and has that checksum.

| Option | Outcome |
|---|---|
| Vector chunks of the first manifest, made exact by a second redo | Rejected without building it. The log would stay pinned for the whole transfer, and a chunk would overwrite newer vectors under running searches. |
| Install by checksum | Chosen. Any complete node at any position is a donor, so a failover needs no code. |
| Only on demand, or fine codes first | Measured later: [on demand](vector-holders.md), [fine codes](fine-codes.md) |

- A checksum of 0 does not mean a zero vector: among 300 million vectors, one has it with a probability
  of 7%. So those slots are absent too. They are only *counted* as released until their bytes arrive.
- A present slot stays present, so a reader tests one counter and takes no lock.
- In disk mode a chunk is one direct write while flushes are paused. Present slots whose incoming bytes
  differ are read back first. The first draft resumed flushes before it marked the slots present; a second
  copy of the chunk from a donor that was ahead could then have overwritten them. Review found it, not a test.

**The second stage is another swarm.** It reuses the scheduler, relays and pacer with a manifest that
lists vectors only, so replicas that start together still cost about one copy. It begins after the
verification, because the redo needs the link and the cores first.

A pass can leave slots absent. If the donor was ahead, the stream fills them. If a relay was behind or
incomplete, a further pass fetches them from serving nodes. If they remain after that pass although the
store has caught up with its donors, a donor's memory is damaged, and the donors are asked to check it.

**No new lifecycle state.** `Progress::local_vector_percent` gates donating, checkpoints, voting and leading.
`FetchingGraph` and `Rebuilding` yield the action `AwaitVectors` until it is 100. Two cases were not in the plan:

- A primary with a rebuilt graph starts a new graph epoch, and its replicas then plan their own links
  from vectors. An incomplete one would have read absent vectors. It now stops serving and waits for them.
- The empty placeholder store of a new node has all of its zero vectors, and reported 100 while syncing.
  Six new tests failed on that, as an operator's script would have. A syncing node now reports 0.

**Remote mode stops storing, and never evicts.** A field has no codes for its first thousand vectors, so
those must be stored. Freeing them later would race with readers. They stay, and each slot that is written
afterwards becomes absent.

## Measurements

`vecgraft bench time-to-serve --shards 4:6 --rows 150k --dimension 768 --link-mbit 500 --write-rate 500
--search-rate 300 --baseline-seconds 1 --hold-seconds 3 --server-flags="--threads 4"`, alternately, on a machine
with a load average of about 80 on 32 cores. The raw copy took 7.8 to 8.0 s. No run had a wrong or failed answer.

| Version | Time-to-serve, to the raw copy | All vectors local | Bytes sent before serving |
|---|---|---|---|
| 3d7dd7d | 1.42, 1.06, 1.06 | The same | 494 to 500 MB |
| Two stages | 0.088, 0.081, 0.073 | 1.25, 1.08, 1.08 | 27 to 28 MB |
| Two stages, disk mode | 0.106 | 1.26 | 28 MB |

The first run of each version, and the one in disk mode, shared the machine with a fault run. Peak memory was
1.0 times the steady state in memory mode, and 1.23 in disk mode, whose steady state is small at this size.

A remote replica of 150,000 vectors of rank 8 and 768 dimensions had a `used_memory` of 345 and 409 bytes for each
vector in two runs, against 3,420 and 3,484 on the primary. Under 4,000 writes/s the second rose to 426 in 8 s, with
the slot count. The first rose to 617 within 10 s and stayed there, and the primary rose by more. That fits a
retraining that chose a code of 256 more bytes, which was not confirmed.

## At 3M vectors and 10 Gbit/s

Commit 7ac182b against 3d7dd7d, alternating on an otherwise idle 32-core machine, both driven by the new load generator:
`bench time-to-serve --distribution text --fields --rows 3m --dimension 768 --link-mbit 10000 --shards 16:48
--voter-cores 0-15 --replica-cores 16-31 --search-rate 5000 --hold-seconds 10`. The raw copy took 8.1 to 9.6 s.

| | 3d7dd7d | Two stages |
|---|---|---|
| First answer, s | 16.5, 22.2, 16.9 | 3.3, 4.6, 2.8 |
| All vectors local, s | The same | 17.4, 20.5, 18.7 |
| Replica's searches/s without vectors; their p99 in s | | 3,499, 3,952, 4,803; 4.2, 4.1, 1.4 |
| Writes/s of 15,000 offered | 14,339, 9,385, 14,958 | 8,573, 9,393, 12,116 |
| Primary's write p99 before the sync, ms | 269, 4,014, 182 | 3,504, 5,071, 239 |
| Seconds that the host withheld | 33, 2.6, 0.4 | 11, 18, 1.1 |

No answer was wrong, but **no two-stage run held its search rate**, so none has a time-to-serve. The first answer is at 0.34 to
0.48 of the raw copy, against a target of 0.15 and a floor of 0.11 from the bytes.

The small runs above had suggested that the target was met. They had a slow link and few writes, so the CPU never mattered.
Here the honest workload saturates the primary before any sync, in both versions, and the same 16 cores are then the only donor
and the only holder. The load generator had no cores of its own and reported itself as a limit too. Not yet separated: how much
of the lower write rate is the audit and the links beyond clusters, and how much is holding; and how much of the 2 to 3.5 s above
the floor is the redo, which costs 15 µs for each write with fields.

## The default workload

Three alternating runs of 3d7dd7d and 79ee820 at 3M × 768 with fields, 10 Gbit/s and 2,000 searches/s gave a median
time-to-serve of 13.18 and 1.69 s, against a raw copy of 8.1 s. Every run held its search rate and 15,000 writes/s. That
does not explain the failure to hold 5,000 searches/s on the `text` distribution. 3d7dd7d had taken about 9 s on this
command with an earlier generator; the cause of the difference was not investigated.

## At 20M × 128 with fields

8c3bda6 against 3d7dd7d, alternating on an idle 32-core machine: `bench time-to-serve --distribution text --fields --rows 20m
--shards 16:48 --voter-cores 0-15 --replica-cores 16-31 --search-rate 10000 --hold-seconds 5`, with and without `--link-mbit 10000`.
No answer was wrong. The generator shared the nodes' cores, and reported itself as a limit in every run.

| | 10 Gbit/s, 3d7dd7d | Two stages | Loopback, 3d7dd7d | Two stages |
|---|---|---|---|---|
| Raw copy, s | 12.2 | 12.2 | 1.1 to 1.5 | 1.2 to 1.3 |
| First answer, s | 25.1, 27.1, 24.1 | 5.98, 5.90, 6.78 | 12.8, 12.7, 13.0 | 4.69, 4.87, 5.15 |
| To the raw copy; target | 2.0 to 2.2 | 0.49, 0.48, 0.55; 0.55 | 8.7 to 11 | **3.8, 3.8, 4.0**; 1.5 |
| The search rate held | No, yes, yes | **No**, yes, yes | Yes, yes, yes | **No, no, no** |
| All vectors, to the raw copy; target 1.3 | | **1.38**, 1.23, 1.28 | | **6.0, 6.0, 6.4** |
| Replica's p99 without vectors, ms; target 10 | | **780, 368, 108** | | **882, 560, 921** |
| Its failed searches | 0 | **41,475**, 0, 0 | 0 | 0, 0, **12,944** |
| Write p99 before; in the first stage, ms | 139 to 238; 794 to 2,722 | 24 to 243; 661 to 950 | 120 to 724; 1,372 to 3,824 | 49 to 72; 1,003 to 1,441 |

At 10 Gbit/s the first stage moves 0.42 of the raw bytes, and the redo and the verification take 0.4 s. On loopback the replica's CPU
is the limit: 3.7 µs for each document in a profile at 3M, of which 2.1 µs built filter indexes. Without any index, 20M documents would
still take 16 cores 1.6 times the raw copy. Building the text index after serving has begun would come close to that, but gains
nothing on a real link, so I did not build it.

Two small changes took the index build from 6.6, 7.2 and 7.4 CPU seconds to 5.8, 6.3 and 4.8 (91bdcff). A zeroed term table was read
before it was written, so each page cost a copy on write and an interrupt of every core: 7% of the replica's samples. And each posting
mispredicted a branch on its row's fingerprint, in a loop with 6% of them. I timed only both together.

**Wrong guess: the donor takes the primary's cores.** It took 0.6 to 2.4 of 16. But as soon as other threads were runnable, the write
path got less CPU than before (its pool 0.5 cores instead of 1.4) while one or two cores idled, and a batch of 2,000 writes took 150 to
230 ms to commit and apply. It seems to wait for preempted pool threads and for readers between its holds of the publish lock. That
profile was taken beside other jobs, and the cause is not confirmed. The failed searches had three causes in the links to holders,
which 1fdd0b9 addresses.

## At 6M × 768 with fields

d927b06 against 3d7dd7d, alternating on an idle 32-core machine, with the flags above and `--rows 6m --dimension 768 --link-mbit 10000
--search-rate 5000`. The new version held for 60 s and reused its directory, which grew; the old one held for 5 s on a fresh copy.
The generator shared the replica's cores and reported itself as a limit. No answer was wrong.

| | 3d7dd7d | Two stages | Target |
|---|---|---|---|
| Raw copy, s | 16.2, 16.0, 16.0 | 16.0, 17.3, 18.5 | |
| First answer, s | 29.7, 29.1, 28.7 | 2.20, 2.53, 2.69 | |
| To the raw copy | 1.8 | 0.137, 0.146, 0.145 | 0.15 |
| The search rate held | Yes, yes, yes | **No, no**, yes | |
| All vectors, to the raw copy | | 1.14, **1.51**, 1.24 | 1.3 |
| Searches/s without vectors, of 5,000; their p99 in ms | | 4,596, **3,840**, 4,987; **894, 715, 97** | 4,000; 10 |
| Failed searches on the replica | 0 | **6,030, 27,184**, 0 | 0 |
| Writes/s of 15,000 | 14,100 | 13,776, 13,636, 13,869 | |
| Write p99 before the sync; after the first answer, ms | 116 to 298; 3,000 | 46 to 79; 3,700 | |
| Disk mode: first answer, s; all vectors | | 2.60, 2.56, 2.80; **not within 4 minutes** | |

The first stage takes 1.9 to 2.25 s, and the redo and the verification 0.2 to 0.35 s. So the sync meets its target, and the load after it does
not: the primary cannot take 15,000 writes/s beside its searches, the second stage and the distances. The failed searches remain after
1fdd0b9; their error was not recorded.

The disk-mode transfer is slow, not stalled: at 400,000 vectors under 15,000 writes/s, on a loaded machine, it moved 1 to 3 MB/s for
40 s and then 40 to 110 MB/s. A chunk is written under `flush_lock`, which the flusher holds for a whole flush, so while that is busy six
chunks get one turn for each flush. That arithmetic fits, but I have not confirmed it. Excluding only the chunk's own slots would remove the wait.
