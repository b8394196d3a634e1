# Shortening the serial path of a small batch

## Problem

At 15,000 writes/s on three voters the p99 was 27 to 44 ms, against a goal of 10 ms. One batch is in
flight at a time, so a write waits for the rest of one cycle and then for its own. With a fixed cost
`F` for each cycle and a serial cost `c` for each write, a cycle takes `F / (1 - 15,000 c)`. Timers
between the stages gave `F` = 1.8 ms and `c` = 46 µs, so the serial path was 69% busy and tripled the
fixed cost. `write-lookahead.md` had concluded that only planning on a speculative state could help.

Figures are from three voters on one idle 32-core machine with AVX2 and one disk: 16 cores for the
primary, 600,000 × 128 with filter fields, three alternating runs of 7 s. The table has the mean
microseconds for each batch in the middle run.

| Stage | Before, 87 writes | After ead078d, 57 writes |
|---|---|---|
| Commands, codes and encoding | 362 | 293 |
| Completing hints, and delete repair | 1,240 | 290 |
| Row edits, with pruning of full rows | 1,608 | 887 |
| Commit | 1,557 | 1,461 |
| Apply | 775 | 585 |
| Handoffs and replies | 254 | 289 |
| Write p50 of the three runs, ms | 8.3, 10.0, 11.3 | 5.8, 7.4, 6.9 |
| Write p99, ms | 16.2, 18.7, 20.8 | 12.3, 14.3, 14.5 |

The two graph stages were parallel already, and 16 cores did not help them: a stage of 1 ms is over
before the workers are awake, and their caches are cold. A read of a slot's state took 22 ns in a table
of 500 KB.

## Options

| Option | Verdict |
|---|---|
| Plan batch N+1 on the state that N will produce | Not built. It removes the wait for the previous commit, but needs overlays for documents, rows, states, codes and free slots on the one path where an error loses data. |
| Acknowledge a vector with only its ring link, and link it in a later record | Not built. Searches would have to scan the unlinked nodes, and their list would change the record and snapshot formats. |
| Defer the links back that overflow a row | Not built. Bulk loads would need the present path too, and the two would build different graphs. |
| Prune a row in the background as soon as it is full | Not built. It lowers the mean degree. |
| **A hint also prunes the full rows that it links to** | Chosen. It stores a hash of the row and a mask of the words to keep. Any mask gives a valid row, so the hash guards only quality. 99% of the prunings were used at 15,000 writes/s. |
| **The next step of delete repair runs during the commit** | Chosen. The step's length now follows the previous batch's deletes. It is bound to the digest of the graph that it was prepared for. |

Both needed rows to be edited as masks over their words (`row_draft.rs`), which also replaced a
comparison of every link with every word by one search for each added link. The three are in one commit.
The table separates them roughly: repair is in the second row, and the other two are in the third.

## Each later change

- **Hinted rows stay on the calling thread.** Without pruning, a row takes 0.2 µs. With tasks of 4,096
  rows instead of 384 the stage took 8 instead of 11 µs for each write, on 6 busy cores, and the pool
  had spent over a third of its time in the scheduler.
- **Pruning ahead made bulk loads of a small graph slower**, which I expected and underestimated: 800,000
  vectors loaded at 45,100 to 47,700/s against 49,700 to 52,500. Two queued batches touch half a million
  rows, so most results were outdated. A hint now prunes only if at most one row in 16 can change first.
- **Short time slices.** Each handoff had a p50 of 50 µs and a p99 of 1 ms: the woken thread waited for
  another's time slice. The pipeline, applier, consensus and log threads now ask for slices of 100 µs.
  With searches saturating a 4-core primary, and the setting toggled in the running processes six
  times, p99 at 1,000 writes/s was 26, 30, 22, 30, 18 and 9.0 ms without it and 19, 18, 14, 15, 6.2 and
  4.6 ms with it. At 15,000 writes/s without searches the machine was too noisy to tell.
- **The memory check was linear in the data.** Each batch summed the sizes of all filter segments, about
  30 µs here and, extrapolated, 0.6 ms at 300M documents. It now measures near the limit or after 1 MiB of records.
- **Page faults of growing tables.** The first write to a huge page took about 9 ms, on the applier, and
  a table grows by a page several times a second. Another thread now backs the next 3% of a table, up to
  16 MiB, with `MADV_POPULATE_WRITE`. Two replicas that followed the same 5,000 writes/s at 3M × 768 for
  5 s had 15 and 1 records whose vectors took over 1.5 ms, and spent 28 to 97 against 27 to 36 ms a second
  on that stage. Touching the pages instead would race with the writes, and a read maps only the zero page.

## What is left

At 20M on an idle machine with AVX-512, three voters then had a p99 of 3.5 to 7.4 ms, so the speculative plan was not
built. That run differs from the table above in machine, size and fields, and its client no longer stalled itself for
55 ms; the share of each was not separated. The commit, with two fsyncs and a round trip, is now the largest stage, and a write waits for up to
two. `docs/performance.md` has the result. Publishing the documents takes 5 to 6 µs for each write,
mostly in the filter indexes, and is the largest serial cost for each write after the row edits.
