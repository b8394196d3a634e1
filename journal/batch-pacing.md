# Pacing batches on small machines

## Problem

After [planning ahead](planning-ahead.md), three voters of 4 cores with a round trip of 3 ms were slower than 0.3.0: a p50 of 18 against 12 ms for
churn, 25 against 11 ms for field writes, and a bulk load of 3,900 against 6,800 documents/s.

Three processes on one machine do not show it. The question for separate machines: is the cause the fixed cost of up to 1,000 records/s, and which pace
gives the least latency? Three voters and a client answer it.

## Result

Two series on such machines did not reproduce the latencies. The client was 2 ms from the voters. Each cell is one run of 6 s, in ms, and equal
settings differed by up to 20%.

| 50,000 to 60,000 documents; p50, p99 | 0.3.0 | This design | A third of the commit between batches, and larger batches under a backlog |
|---|---|---|---|
| 128 dimensions, 2,000 churn writes/s | 10.6, 17 | 8.5, 16 | 8.7, 16 |
| 768 dimensions, 1,000 churn writes/s | 10.0, 15 | 6.7, 10 | 7.7, 12 |
| 768 dimensions, 15,000 field writes/s | 17.6, 34 | 7.7, 15 | 11.0, 24 |
| 1,500 churn writes/s beside saturating searches | 20, 45 | 21, 58 | 21, 52 |
| Bulk load at 128 dimensions, documents/s | 14,600 | 14,700 | 13,600 |
| Bulk load at 768 dimensions | 8,000 to 8,700 | 6,800 to 6,900 | 6,600 to 6,800 |

The pace stays as it is. A short time slice for the lookahead threads changed nothing either. A load of this size remains a fifth slower at 768
dimensions. Consensus takes 0.3 cores on each voter at 1,000 records/s, three times as much as before, so slower machines may still saturate.

One change stays, and "this design" includes it. The `graph-job` threads were a rayon pool, which spins after each job. At 2,000 writes/s they made
24,000 context switches/s, and on a channel they make 1,500.
