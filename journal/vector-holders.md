# Reads on a node without its vectors

**Problem.** After the first stage of a sync a replica has links and codes, but every search ends with
exact distances. It should give a full node's answers at 0.8 of a full node's rate, and cost the node
that helps it, the *holder*, at most 0.15 of a whole search.

**Method.** 250,000 mpnet embeddings of 768 dimensions, cosine, k = 10, default effort. A primary, a full
replica and a replica with `--failpoints second-stage` ran on one machine, each with `--threads 2`.
`vecgraft bench search --connections 32 --seconds 3` went to the two replicas in turn, three times. CPU is
the run time of the `client`, `read-pool` and `holder` threads for each search. The machine had 32 cores and
a load average of 65 to 190, so only ratios within a row mean anything. All traffic was on loopback.

## Where the search waits

| Design | Searches per CPU second, to a full node's | Holder's CPU, to a whole search | Slowest search |
|---|---|---|---|
| Block a pool thread; one I/O thread sends (e02872a; 16 connections) | 0.36 to 0.52 | 0.46 to 0.65 | 0.24 to 0.27 s |
| The same with lookahead | 0.53 to 0.60 | 0.20 to 0.21 | 0.10 to 0.14 s |
| Suspend on the event loop, without lookahead | 0.71 to 0.82 | 0.20 to 0.22 | 1.1 to 1.7 s |
| Suspend on the event loop, with lookahead | 0.80 to 0.85 | 0.17 to 0.20 | 0.4 to 0.9 s |
| **The same, with long traversals moved to the pool** | **0.90 to 0.96** | **0.14 to 0.17** | 0.08 to 0.12 s (a full node: 0.06 to 0.09 s) |

The last row also has a wider traversal, which raised a whole search from about 260 to 350 µs. Most of its
better ratios come from that; the holder's cost stayed at 50 to 57 µs.

- **Wrong guess: thread switches are cheap beside a search.** I expected 30 µs for the four hand-overs. They
  cost over 150 µs: the event loop alone spent 70 µs on a search that it did not run.
- **Suspension uses a stack for each search** (`corosensei`), so filters, ranges, the resolve step and the
  reply need no asynchronous version. A state machine around a two-step search would have covered
  only the first round of an unfiltered search. Each event loop has its own connections, and the requests of one
  turn share a message. The price is one `unsafe` block, and the rule that no lock is held during a request.
- **Wrong guess: a search is one round trip.** About one query in a thousand falls back on a traversal with
  exact distances, with one round trip for each expanded node. Those few doubled the holder's cost.
  The lookahead fills each request up to 256 nodes with the neighbors of the nearest measured ones. It is only a
  cache, so answers stay equal.
- Measuring in place, while the holder applies no record, takes 71 to 74 µs where copying each vector and
  computing its checksum takes 77 to 85 µs.

The chosen design in other conditions:

| Condition | Searches per CPU second | Holder's CPU | Note |
|---|---|---|---|
| 2,000 searches/s, so few share a message | 0.86 to 1.0 | 0.19 to 0.22 | p99 12 to 13 ms; a full node's is 10 to 11 ms |
| 4,000 writes/s | 0.66 to 0.87 | 0.16 to 0.21 | Changed documents need a second round |
| 4,000 writes/s, `--vector-storage remote` | 0.81 to 0.84 | 0.22 to 0.23 | |
| No writes, after about 185,000 of them | 0.79 to 0.83 | 0.21 to 0.23 | Written vectors are near-duplicates |

So the replica's target is met or nearly met, and **the holder's is missed**. One core of a holder supports
4 to 7 cores of such replicas. With one sequential client, a paused holder delayed a search by 43 to 47 ms, and a
killed one by 21 to 34 ms.

## Distances against fetching the vectors

Both variants replace `measure_vectors` by `fetch_vectors` in `search/src/source/mod.rs`. Compare them with the
fourth row above.

| Design | Searches per CPU second | Holder's CPU |
|---|---|---|
| Ask for distances | 0.80 to 0.85 | 0.17 to 0.20 |
| Fetch each vector, and drop it | 0.72 to 0.76 | 0.44 to 0.50 |
| Fetch each vector, and keep it: first 4 s | 0.55 | 0.04 |
| The same, later | 0.83 to 1.05 | 0.00 |

Keeping wins only because the benchmark repeats its queries, whose candidates were 20% of the index. A large
index gets few repeats before its second stage ends, and is then in the second row. That moves 3 KB for each
candidate instead of 12 bytes, over the link that the second stage fills, and `remote` could not keep anything.

## A holder at another position

- A request names `(slot, checksum)`, so no agreement on a position is needed. Two contents of one slot are
  confused with probability 2⁻³², as in the digests.
- **Comparing the slot's stored checksum before and after the read is not enough.** Whether a write stores the
  checksum or the bytes first, one of the two versions matches while the row is torn. During an `apply` the
  holder therefore computes the checksum of its own copy.
- A holder that is ahead may have reused a slot. Beginning again after catching up would fail a long scan every
  time. So each connection holds two recent positions of the holder's undo log, which then keeps the overwritten
  vectors. The replica's undo log keeps the old checksum of an absent slot.

## On the forwarding links

Distances now share [the links of forwarding](forwarding.md) and run on the holder's event loops. These figures are from
`scripts/measure_forwarding.py holder` on 100,000 of the same embeddings: a holder with one core, the primary as a second one, and a
`remote` replica with four cores and 64 connections. The machine was shared again. A whole search had fallen to 185 to 275 µs.

| Design | Holders' CPU for each search | To a whole search |
|---|---|---|
| The wait for holders counts as the replica's own load (2 cores, 32 connections) | 127 to 130 µs | 0.60 to 0.69 |
| It does not; a search goes whole to a holder beyond 1,024 distances | 75 to 81 µs | 0.38 to 0.42 |
| A busy loop collects requests for up to 1 ms | 68 to 77 µs | 0.25 to 0.34 |
| **A search goes whole only beyond 16,384 distances** | **32 to 45 µs** | **0.14 to 0.17** |
| The same at 4,000 searches/s, when few share a message | 69 to 87 µs | 0.26 to 0.37 |

So the holder's target is about met when the replica is saturated, which is when it matters, and missed at a lighter load,
where each message wakes the holder. Reading the vectors is about 15 µs of it.

- **Wrong guess: a replica that waits should forward.** It sent 23 to 27% of its searches whole to the holder that it was waiting
  for, which made it wait longer. It now reports that wait to others, but does not act on it.
- **Wrong guess: a thousand distances cost as much as a search.** The 0.3% of searches that need so many have first traversed
  codes for about 10 ms, and the holder repeated that. Those few were half of its CPU time.
- Collecting requests cut the kernel's share of the holder's time from 25% to 14%. It waits only while each turn adds one.

One sequential client, with the holder 2 ms away. Median in milliseconds:

| Search | On the holder | Distances only | Forwarded whole beyond the limits |
|---|---|---|---|
| k = 10 | 0.3 | 3.6 | 3.5, not forwarded |
| k = 1,000 | 3.3 | 9.6 | 7.9, not forwarded |
| `ADHOC_BF` over 100,000 | 22 | 112 | 43 |
| A wide range | 24 | 96 | 51 |

The gap grows with the index, because the round trips before a search is forwarded are at most 8.

### Many replicas, few holders

- A replica reports its holders' delay as its own, so routed and forwarded load stops before the holders are overloaded.
- **Wrong guess: a slow holder is an overloaded one.** At first a link carried one request at a time once its delay passed 10 ms. A
  primary under 15,000 writes/s stalls for longer than that by itself. At 20 million vectors the replica's p50 was then 20 to 500 ms,
  and in two of six runs thousands of searches failed. A link's window is now 320 ms divided by its delay, and a search waits for a stalled
  holder for 1 s instead of moving to the pool after 100 ms. That run has not been repeated for this entry.
- A voter gives distances half of each loop. The time is estimated from the bytes, since a measured one included lock waits.
