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
| Only on demand, or fine codes first | Not built or measured |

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
