# Searching a batch's neighbors ahead of its plan

## Problem

Plan, commit and apply ran in turn. In a 20M load on 32 cores the pool was busy 34% of the time, and
at 15,000 writes/s the neighbor search sat inside every write's latency. `write-batch-latency.md`
has the earlier estimate that overlap was worth only 4%; it counted the commit and left out apply
and the serial steps of the plan, which together take 40 to 70 ms per batch of 4,096.

All figures are from 8 virtual cores of a machine whose other 24 were busy. The same binary varies by
20% between runs, so only differences larger than that mean much.

## Options

| Option | Verdict |
|---|---|
| Plan batch N+1 in full on a speculative copy of the state after N | Not built. It needs an overlay for rows, slots and documents, and a rollback when N is skipped. |
| Two planning phases in the pipeline thread, the first while the commit is pending | Not built. It covers commit and apply but not the plan's own serial steps, and adds two handoffs for an unpipelined client. |
| **Hints: search and prune each queued vector on the live graph, like a client's search** | Chosen. |

A hint is a list of nodes and the radius of its beam, keyed by a hash of the vector. It has no slot,
term or position. The plan keeps the hinted nodes that are live, adds the inserts that the search could
not have seen, and searches again if a quarter was lost. So a hint of any age, from any leadership,
yields a valid record, and nothing in consensus changed. Only link quality depends on the age, which
the queue bounds to two records.

## Where the searches run

Bulk load of 500,000 to 700,000 × 128 with filter fields, and 15,000 mixed writes/s on three voters
with 300,000 vectors, all processes on the same 8 cores. One run each.

| Design | Commit | Load, writes/s | p50, p99 at 15,000/s |
|---|---|---|---|
| No lookahead | 208c500 | 18,800 | 31 to 61 ms, 90 to 288 ms |
| One feeder thread, steps of 96 searches in the shared pool; a batch takes all queued writes | 9a00271 | 22,300 | |
| The same with cheaper pruning (`graph-pruning.md`) | 6186287 | disturbed | 33 to 52 ms, 136 to 262 ms |
| A batch takes only searched writes; cheaper repair; rows encoded in parallel | b682c50 | 23,000 to 26,700 | 10 to 14 ms, 37 to 44 ms |
| One plain thread per core, one write at a time | cd8ea87 | 24,800 to 28,900 | 12 ms, 32 ms |
| The same at niceness 5 | not committed | 30,800 | |
| **The same at normal priority, paused while a full batch is planned** | 340d611 | 35,400 | |

- **The shared pool has no priorities.** A worker that waits inside a lookahead step takes the plan's
  root job and finishes it first, and the reverse. `apply` of 700 writes took 7 to 9 ms, and 25% of
  the cores stayed idle.
- **Starting early is wrong when the pipeline is the slower stage.** The searches for the next batch
  were done before the plan ended, having slowed it, and nothing was left for commit and apply. I
  expected niceness to fix that, but the first parallel step of the plan still took 8 ms against
  1.9 ms with the pause: a pool worker that yields gives the core away for a whole time slice. A full batch is
  the sign that the lookahead has slack, so only then is it paused.
- **A batch takes only searched writes.** Waiting for the search in progress and doing the remaining
  ones in the plan put 1.8 to 3.3 ms into each cycle.

## Background work

A batch without writes sweeps 2,048 rows, and it began the moment that the queue was empty, which for
an unpipelined client is after every reply. It now starts 2 ms after the last reply.

Training took up to a second inside one plan. It is a function of a sample, like a search, so it now
runs on a pool of its own and its outcome joins a later record. Tests and rebuilds keep the inline
form, which is reproducible. The price is at the start of a bulk load, which goes on without codes, and so
several times more slowly, until the first training ends. The recoding that follows fell from 4,096 slots per batch to 64, plus 16 per
insert: at 300 batches per second the old step would have encoded over a million vectors per second on
every node.

## A rebuilt node

It plans its own links, one record at a time, and the lookahead made records smaller. With 4 cores
each and 14,000 writes/s it was 541 ms behind after 6 s. It now searches all inserts of its backlog
at once, with the same hints, and was 125 ms behind. It still spends about the primary's CPU per
write. Taking the primary's shipped links as hints would remove the search; that was not built.
`rebuild-under-load.md` replaces this design.

## Result

Alternating runs with 400,000 × 128 on 8 cores load 33,400 and 32,100 vectors/s, against 26,300 and 25,900
before. That is a smaller gain than the first table suggests, whose baseline ran on busier cores. Three voters on
those cores take 15,000 writes/s at p99 27 and 44 ms, against 120 ms, which misses the goal of 10 ms. A batch
of 100 writes still takes about 7 ms, of which the commit is 2.6 and the row updates 1.7. The next step would be
to plan a batch's rows while its predecessor commits, which needs the speculative state rejected above.
Hints turned out to be enough for most of that: see `write-serial-path.md`.
