# The marketplace workload and the spike

## Problem

Published figures came from vector-only documents, k = 10, uniform queries and runs of a few seconds. No benchmark showed whether a new
replica takes load from connected clients. [The baseline](marketplace-baseline.md) shows what that hid.

## Which search gets which K and filter

With Zipf frequencies the first of 20,000 queries is 7% of the searches.

| Option | Result |
|---|---|
| Draw for each request | Not built. The shares are exact, but P5 compares nodes query by query, which needs one request for each query. |
| Hash the query's index | Not built. The first few queries would move each share by several percentage points. |
| Give each query the class that is furthest below its share | A frequent query overfilled a small class, to 1.18 times its share |
| **The same, among the classes that have room for it** | All 44 classes are within 15% of their shares in 200,000 requests |

An unrelated query is the queries' mean plus 32 centered queries with random signs. That needs no model, so it works on files too. A uniform
random vector would imitate another model, not another subject. At 700,000 × 128 and `EF_RUNTIME 160`, dccea1b's recall@10 is 0.71 for 29
unrelated queries and 0.965 for 511 other unfiltered ones. Whether real unrelated queries are that hard was not measured.

## Price writes

The second field is `stock`, a third register in the checker's model. `brand` would have been indexed, but the checker derives it from the
vector's row. `stock` is not indexed and is absent until its first update, so every dataset with `--fields` supports the mix.

## Steady state

A fixed warm-up is too short at 20M or too long at 100,000. The warm-up therefore ends when `dead_count` first falls, at the end of a sweep: after
13,000 writes at 250,000 documents, 250,000 at 3M and 1.49M at 20M. It does not wait for a checkpoint, which 0.3.0 does not report in `INFO`.

## The generator's limit

A reply of 100 hits has 1,000 elements. The client now finds only the end of a reply that it does not record. That gain was not measured by itself.

dccea1b on 22 cores with 1,000 × 128, the client on 10, three runs of 2 s on an idle machine:

| Load | Reached | Client CPU for each request | Busiest thread | `is_limit` |
|---|---|---|---|---|
| 200,000 marketplace searches/s | 200,000/s at a p99 of 1.7–2.0 ms | 48 µs | 0.31 | No, but it used 9.6 of its 10 cores |
| The same in a closed loop | 167,000–180,000/s | 22–24 µs | 0.93–0.96 | **Yes**: it starts only 4 threads on 10 cores |
| 200,000 price writes/s | 146,000–152,000/s, the server's limit | 3.8–4.2 µs | 0.07–0.10 | No |

## The spike

It comes from commit 7eba2d3, with these changes:

- Searches that were due for an unreachable node were never counted. Direct clients of a killed replica lost half of their searches, and the
  run reported 2 failures and immediate relief. They now count as failed.
- Relief allowed 1% of the searches to fail. It now allows none.
- A fault was a case of its own. It can now occur at the peak of a spike or an overload, as can costly reads.
- On loopback a sync's second stage lasts a fraction of a second, so `--case holders` prolongs it with a `remote` replica.

The demo's spike fixes `EF_RUNTIME`, because calibration changes the cost of a search during the first seconds of traffic.
