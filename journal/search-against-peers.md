# Searches/s at 20M, beside the peers

## Question

The graph was tuned in-process, mostly at 1M vectors, where it ran at 1.8 times SymphonyQG's reference
figure. From that and one 20M run on another machine, 150,000 searches/s were extrapolated for
20M × 128. Does it hold through the socket, with the peer alternating on the same cores?

## Result

No. Commit 0ca29ee, the same 20M vectors and 5,000 queries for all three, 16 cores, four alternations
of 86,000 to 118,000 searches/s: 0.91 to 1.10 times SymphonyQG, and 4.4 to 5.0 times hnswlib.

Three things made the extrapolation wrong.

- **The peer was faster than its reference figure**: 91,000 to 108,000 searches/s against 79,700. A ratio
  to a figure from another day is worth little; all three libraries moved together by 20% between
  alternations a minute apart.
- **The socket takes about 15%** (14% of samples are in the kernel). The peers pay none of it.
- **Calibration keeps a margin.** `TARGET_RECALL 0.95` gave 0.957. A fixed beam of 140 gave 0.951 at
  98,700 searches/s, in the same minutes as the default's 86,000 to 94,000.

## Where the time goes

98% of the process's anonymous memory was in huge pages, so that is not it. About half of all samples
are in the traversal loop. A search costs 135 to 185 µs for about 4,000 lines, or 35 to 45 ns for each,
against 20 ns at 1M and a roofline of 14.6 ns. At 1M the 64 MB of codes partly fit the cache and the
TLB; at 20M each code is a miss in both, under nested paging.

SymphonyQG reads more bytes, but sequentially: one page for each expansion, where we touch about 25.
So the next steps are those that cut pages rather than lines: allocating slots so that neighbors share
a page, and interleaving two searches on a core to overlap the page walks. `traversal-page-walks.md`
tried both; the gain came from elsewhere.

## Comparing two servers on a drifting machine

Two alternating pairs showed a build 15% slower than its predecessor, and three more on a contended host
showed no gain over `baseline`. Both were drift. Running the servers at the same time on the same cores, and dividing
each one's CPU time by its `search_count` every 2 s, gave 185, 189, 159, 172 and 185 µs against 188, 186,
159, 172 and 186 µs for the first pair, and 1.51 to 1.69 times for `baseline`. A heap in huge pages was 0 to
5% cheaper.

## A shard effect that was a process effect

At 3M × 768, a 48-shard replica ran at 0.75 to 0.88 of a 4-shard primary in four steady alternations, which looked like a cost of
shards. At 20M, minutes earlier, the 48-shard replica had been 12 to 14% faster. With a new replica process for each run, 48 shards gave
127,000, 158,000 and 107,000 searches/s, and 4 shards 123,000, 125,000 and 104,000. A process keeps its speed for its lifetime, probably
because of how the host backs its pages, so alternating two long-lived processes does not average that out. The same holds for
the ratios to a peer: 1.7 and 2.2 at 768 dimensions are the same code.

## Real embeddings, with mixed codes and the budgeted traversal

`scripts/compare_search.py` measures vecgraft through the socket, and then SymphonyQG (rabitqlib 0.9.0, degree 32, 8 bits) in process on the same
cores, at the lowest `ef` that reaches vecgraft's recall. Efforts are tuned on 1,000 queries and reported on 1,000 others.

Commit 2016dd7, which has no cells, on a graph from a slightly earlier commit: 750,000 mpnet embeddings, two cores for the server and two for the client, three
rounds of 3 s. Other jobs kept the 32-core machine at a load of 50 to 250, so the ratios are rough. MiniLM was not run.

| Setting | Recall | Codes; full vectors | Searches/s | SymphonyQG | Ratios | Floor |
|---|---|---|---|---|---|---|
| Default | 0.986 to 0.988 | 7,650; 23 in the first round | 4,770, 3,800, 5,080 | 3,870, 4,530, 3,700 | 1.23, 0.84, 1.37 | 2 |
| `EF_RUNTIME 32 EPSILON 0.15` | 0.9475 | 1,874; 17 | 17,040, 16,810, 16,830 | 16,830, 23,100, 15,410 | 1.01, 0.73, 1.09 | 1.4 |

Neither floor is shown. The client's cores limited the second row, and the server's calibration shared its two cores in the first.

### Outside the graph

A profile before the budgeted traversal (`text`, 300,000 × 768, 1,940 codes and 19 full vectors for each search) had 11% of the samples in the kernel,
6% in exact distances, 5% in the query's projection, 5% in the error model and about 2% in encoding the reply. At k = 100 exact distances took 22%.

Those waited for bursts of 48 prefetches. In a loop of random reads, a vector of 3 KB took 430 to 470 ns that way, 310 to 320 ns with one prefetch into the
second-level cache beside each load, and 290 ns with four vectors interleaved as well. The product now does the second. Its error model also lost its
double-precision square roots, and short lengths in replies need no conversion. None of the three was timed by itself through the socket.
