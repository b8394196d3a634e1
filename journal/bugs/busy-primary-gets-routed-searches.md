# A primary whose writes were late still got routed searches

**Found by** [the spike at 18M](../faults-at-full-size.md), and by reading the [first fix](searches-take-cores-of-writes.md).

**How it showed.** The write p99 rose from 118 ms to 504 at the peak, and to 1,064 after ten new replicas served. The primary spent 0.5 to 1.2 cores on under 1% of the searches.

**Causes.**

- Once one replica had lacked a read's position, a busy primary cost only 6 ms, unless the router was overloaded. After the new replicas served it was not, but they were saturated, with queues above 6 ms.
  So the primary was preferred even to a replica that had the position. Its answer raised the connection's position, which made the next miss likely.
- Writes counted as queued only from 1,024 on. That is 68 ms at 15,000 writes/s, and 340 ms at 3,000.

**Fix.** On such a retry a busy voter costs 100 ms. A primary offers no core for 1 s after a write has waited 20 ms for its plan, if its threads other than searches use 30% of its cores.
The first version lacked that condition. By reading, a round trip above 100 ms to the voters, or frequent writes that change nothing, would then have sent all routed searches past an idle primary to distant followers.

**Result.** A quiet machine ran a spike of 18,000 searches/s under 10,000 writes/s, with 400,000 documents and a primary of four cores. The commits alternated. The host disturbed the second run of the first.

| | 29da4491 | 92a8620c |
|---|---|---|
| Write p99 before the spike, ms | 40; 149; 58 | 39; 37; 87 |
| At the peak | 84; 195; 275 | 97; 92; 84 |
| After two replicas were started | 308; 483; 278 | 176; 150; 200 |
| Timely writes/s then | 7,055 to 9,800 | 10,000 |
| The primary's routed searches/s then | 78 to 115 | 24 to 47 |

**The limit of twice the value before is still missed**, at 2.3 to 4.5 times. The primary was 2 to 5% idle: `lookahead` took 1.7 cores, graph jobs 0.7, and calibration and the pipeline 0.4 each.

In `bench spike --case overload`, with a primary of one core, the timely answers were 0.86, 1.12 and 0.77 of the capacity before, and 0.87, 0.69 and 0.75 after. The ranges overlap, but a loss is possible. An answer
cost 10 to 40% more CPU time at the peak, and that primary answered almost nothing. By reading, the calibration after the first queries takes half of its core, and the writes most of the rest.

**What else delays writes then.** Another scaled-down spike had 400,000 documents, 3,000 writes/s, a primary on three cores, and two followers of one core that searches saturated. Other programs used the same cores, so only its counters mean anything.

| Suspect | Finding |
|---|---|
| Followers that apply or acknowledge late | No. Their `lag_ms` stayed 0. Their commit threads preempt searches, and a reply is held only beyond 500 ms of lag. |
| Distances for the new replicas | No. The `holder` threads were never among the seven busiest kinds of the primary or the follower. |
| The primary's run queue | Yes. The write p50 rose from 12 to 141 ms while the waits of `lookahead` and `pipeline` rose from 0.9 to 3.5 cores, also without searches. |
| The delete sweep | By reading, at 18M. It takes 0.5 to 2.2 cores, and pauses for late writes only up to 6.25% dead nodes: 75 s at these rates. The spike had lasted about that long when the latency was worst. |

So a primary whose writes need nearly all cores still has no slack for a sweep or for stolen time. Only [cheaper writes](../write-cpu.md) or more cores help there.

**Cost.** A read that only a busy primary can answer waits about 60 ms in place of 20. A busy primary whose writes wait for distant voters takes no routed searches either.

**Tests.** `prefer_a_saturated_replica_with_the_position_to_a_busy_primary` and `wait_for_lagging_replicas_only_in_an_overload_if_the_primary_is_busy` in `crates/forwarding/src/reads/pool.rs`;
`report_a_delay_for_one_late_write_or_a_whole_batch` in `crates/cluster/src/write/backlog.rs`; `ignore_late_writes_that_use_few_cores` in `crates/server/src/forwarding/spare_loops.rs`.
