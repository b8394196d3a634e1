# The traversal loop at 20M: page walks, and bursts of prefetches

## Problem

At 20M × 128 a search took 135 to 185 µs and tied SymphonyQG; the target is twice its rate
(`search-against-peers.md`). That entry blamed memory latency and proposed two remedies: interleaving
searches, and allocating slots so that neighbors share pages. Both turned out to be worth little.

## Method

Runs of one binary differed by 50% from one process to the next (98 and 149 µs, minutes apart), with
equal huge-page counts in the guest. The host backs roughly 40% of a guest's huge pages with small
ones, differently for each allocation, and the cores are hardware threads shared with other work.
My first comparisons across processes ranked the same two variants both ways. Everything below
therefore alternates the variants **inside one process**, 15 rounds of 5,000 queries on 8 cores, and
gives the median CPU time. Each variant has the lowest slack that reaches recall@10 = 0.95.

Schedules were compared in a C model of the loop on the product's links and codes
(`experiments/traversal/`), which compiles in a second. It omits re-ranking.

## What limits the loop

In the annotated profile, 56% of the samples sit on the instruction after a prefetch. A prefetch that
misses the TLB does not retire until its page walk ends, about 250 ns under nested paging. Walks
overlap only while their prefetches are in the reorder buffer together. The old loop issued 25 at a
time and paid the full latency in each of 150 steps. A bare loop of random prefetches and reads costs
10 to 11 ns a line on this machine with 8 threads, so 4,000 lines have a floor of 42 µs.

## Schedules

| Schedule (C model, 20M) | Expansions | µs | Verdict |
|---|---|---|---|
| One row for each step, as before, with the new kernel | 151 | 80.5 | |
| One prefetch between any two distances, two steps ahead | 152 | 84.6 | Too few walks in the reorder buffer |
| A queue of nodes, measured and refilled 16 at a time | 152 | 102.4 | Built in Rust first, because it was as good at 1M. The links' prefetches stand alone and cost 17% by themselves. |
| Two searches interleaved | 151 | 75.1 | Needs a resumable search through three crates, and helps only under load |
| Four searches interleaved | 151 | 77.2 | |
| Two rows for each step, one burst | 153 | 75.1 | |
| **Three rows, one burst** | 155 | **73.9** | Chosen |
| Four rows | 158 | 77.7 | |
| Three rows, visited set before the prefetch | 154 | 78.8 | Kept for codes of several lines and for full vectors |
| The same, with the prefetch inside the visited loop | 154 | 5% slower than the row above | I expected the hashing to hide under the walks |

The committed model was tidied after these runs, and can also spread the prefetches of three rows
between the distances. That took 101.0 µs against 106.5 for the burst, on a busier machine. It was not
ported: it needs a kernel of ten instructions for each code, and the product's bounds checks and
segmented tables make that thirty.

An earlier entry rejected "two nodes per step" for 7% more distances. That was with a fixed beam at
1M. With the slack rule at 20M, choosing nodes up to nine expansions early costs 3%, provided that the
first six, which descend from the entry points, go one at a time (162 expansions without that, 152
with four, 147 with seven).

## Each change in the product

In-process, 20M, with re-ranking, one process:

| Variant | Codes measured | µs |
|---|---|---|
| One row for each step, visited set first, new kernels | 3,686 | 113.7 |
| Three rows | 3,695 | 96.5 |
| **Three rows, visited set only for admitted nodes** | 4,563 | **89.9** |
| The same, with all addresses computed before a denser burst | 4,563 | 96.9 |
| The same, skipping the ring link once the beam is full | −2.5% | No measurable gain |

A revisited node's code is in the cache, so measuring it again (14 cycles) costs less than a hash
lookup for every link. At 1M the first and third rows take 44.8 and 38.6 µs. On the real embeddings,
whose codes have two lines, the bursts give 56.7 against 52.9 µs at recall 0.99.

Three kernel changes are in all rows, and were not measured apart: 16 codes for each reduction, with
the first two levels done in 16 bits; one comparison for 16 admissions; and four keys for each pass
over the beam. None of the changes costs memory, bytes in a sync or recall, and inserts use the same loop.

## Ideas that did not pay

**Slots ordered by cluster.** As an upper bound, the 20M nodes were renumbered by 1,024 k-means clusters,
in extents of 512 slots. The best schedule went from 73.9 to 67.6 µs, and in a second run gained nothing.
With a local intrinsic dimension of 21, a search visits nodes of many clusters and few share a page.
An online allocator would get less, and would leave holes in the tables that a sync has to skip.

**Better stopping rules.** At 1M, shrinking the slack with the number of expansions, or with the number
since the last improvement, gave 68.3 to 70.7 expansions against 68.1. Plain slack is as good as any.

**More entry points.** 4,096 instead of 256 save 5% of the expansions and cost more than that to measure.

**A hint on each link.** The signs of the first components of a link's direction say whether it points
toward the query, so that the target's code need not be read. Counted only, with the best threshold:

| Bits for each link | Lines read | Cost |
|---|---|---|
| 0 | 4,005 | |
| 3, spare in a link word at 300M | 3,950 | None |
| 7, spare at 20M | 3,374 | None, but a word layout that changes as the table grows |
| 16 | About 2,970 | 64 bytes a vector: memory 1.32 times raw, 10% more to sync |
| 32 | About 2,610 | 128 bytes a vector |

The last two rows include the longer link rows. They would probably reach twice SymphonyQG, which spends
1,375 bytes a vector on the same idea. They were not built: they break the memory target, lengthen
time-to-serve, which matters most, and the free variant gains nothing at 300M × 768.

## What is left

Through the socket, a search at 20M spends 45% of its time in the bursts, 26% in the rest of the
traversal, 13% in the kernel, 6% in re-ranking and 4% in reading the hits' documents. The bursts run at the
machine's rate for random lines. On a host that maps the guest with huge pages they should be shorter;
that could not be tested.
