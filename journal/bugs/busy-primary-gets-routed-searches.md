# A primary whose writes were late still got routed searches

**Found by** [the spike at 18M](../faults-at-full-size.md), and by reading the [first fix](searches-take-cores-of-writes.md).

**How it showed.** The write p99 rose from 118 ms to 504 at the peak, and to 1,064 after ten new replicas served. The primary spent 0.5 to 1.2 cores on under 1% of the searches.

**Causes.**

- Once one replica had lacked a read's position, a busy primary cost only 6 ms, unless the router was overloaded. After the new replicas served it was not, but they were saturated, with queues above 6 ms.
  So the primary was preferred even to a replica that had the position. Its answer raised the connection's position, which made the next miss likely.
- Writes counted as queued only from 1,024 on. That is 68 ms at 15,000 writes/s, and 340 ms at 3,000.

**Fix.** On such a retry a busy voter costs 100 ms. A primary offers no core for 1 s after a write has waited 20 ms for its plan, if its threads other than searches use 30% of its cores.
The first version lacked that condition. By reading, a round trip above 100 ms to the voters, or frequent writes that change nothing, would then have sent all routed searches past an idle primary to distant followers.

**What else delays writes then.** A scaled-down spike had 400,000 documents, 3,000 writes/s, a primary on three cores, and two followers of one core that searches saturated. Other programs used the same cores, so only its counters mean anything.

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
