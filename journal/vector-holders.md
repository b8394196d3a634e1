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
  reply need no asynchronous version. A state machine around `Graph::select_candidates` would have covered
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

## Not built

Forwarding a whole scan. A request measures 4,096 vectors, so the holder does the same work either way, and a
forwarded answer would be at the holder's position. `Request` in `holder/src/messages.rs` has room for whole reads,
under the admission rule of `holder/src/server.rs`.

## Requests of a saturated replica

A marketplace search takes about 1 ms, and its loop polls between slices, so each request had a message of its own. About two thirds of the holder's samples were the cost of that message.

While eight searches wait for a loop, a search's first request now waits for up to 4 ms for others. Later requests of a search do not, because it can make 20 in turn. Without a backlog nothing waits.

| One core each, 64 connections, two runs in turn on a busy machine | Before | After |
|---|---|---|
| Holder's CPU time for each search | 114, 116 µs | 63, 68 µs |
| Its context switches for each search | 0.88, 0.97 | 0.30, 0.27 |
| The replica's searches/s | 1,020, 871 | 897, 898 |

Without writes, and before this change, such a replica had 0.84 and 0.92 of a full one's rate, and its own CPU was the limit.
