# One connection state machine

**Problem.** The rules that keep a stock client from resending an applied write were flags and 33 durations, spread over `async` functions with a timer each.
Only real sockets and real time could test them, one test slept for 60 s, and a router needs the same rules.

| Option | Verdict |
|---|---|
| Keep the `async` code, and test it on tokio's paused clock | Not built. The rules would stay mixed with I/O, and depend on the kernel's socket state. |
| Put parsing and dispatch into the machine too | Not built. Every wait of a read (position, turn, pool, holder, reservation) would become an explicit state. |
| **The machine decides every wait; dispatch stays `async`** | An executor names what it waits for. The machine returns one action and one deadline, so a connection has one timer. |

Edges are events, and levels (buffers, budget, a requested close) are a status that each call gets. Other threads change the levels, so they need only wake
the connection. A seeded test runs 20,000 pipelines against handovers, demotions, promotions and shutdowns in about a second, and wakes the connection only at the machine's deadlines.

The rewrite closed three gaps, all found by reading: tokio's cooperative budget could end a pipeline; plaintext that TLS had buffered was missed
in the last input before a handover; and `LOADING` inside a result did not refuse the later writes of its pipeline.

## Cost

CPU time of the event loop for each request, in µs: medians and ranges of five alternating runs of `redis-benchmark -c 16` against release builds, on a
shared machine with a load average of 170 to 530. Searches scan 200 vectors of 16 dimensions, so overhead dominates. The new build also has admission and forwarding.

| Request | 0.3.0 | Now |
|---|---|---|
| `HGET` | 20.3 (18.3–21.7) | 20.6 (15.7–21.5) |
| `HGET`, pipelines of 64 | 1.89 (1.79–2.01) | 2.09 (1.86–2.21) |
| Search | 30.7 (26.1–33.5) | 32.0 (29.6–36.0) |
| Search, pipelines of 16 | 12.1 (11.8–13.8) | 14.8 (13.6–16.6) |
| `HSET`, pipelines of 256 | 8.8 (7.4–9.4) | 5.6 (5.5–7.3) |

Pipelined searches first took 20.4 µs, with 4.4 segments of replies for each pipeline. The wait for the event loop's turn counted toward the connection's time
slice, so it yielded after one search and lost that turn. The slice now starts again after a wait. The remaining 0.2 and 2.7 µs were not split between this change and admission.

## The command table

A table that only routes a name to one of the former parsers would have named each command twice. So each row holds its parser, and the parser's type is its kind.
Commands that need no password have the role `Unauthenticated`, so that check already reads the table.
