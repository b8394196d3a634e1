# Costly searches run one after another, and begin again after a long wait

## Problem

A search answers at the position at which it began, and pays for each write since. With a share `s` of a core and writes that cost `c`, it advances at
`s − c`. Sixteen long searches had 0.6% each, and 9,000 writes/s cost an estimated 10%. See [the bug](bugs/overload-under-writes-stalls-replica.md).

## Options

| Option | Verdict |
|---|---|
| A version stamp for each row, so that an unchanged row costs nothing | At a million replaced links per second, most rows of a small graph are changed within seconds. It also adds a store to `apply`. Not built. |
| One index of old values that all searches share | It must serve every position, and `apply` would maintain it also without old searches. Not built. |
| Run every search to its end | One exact scan would block its loop's other searches for seconds. Not built. |
| A deadline for running searches | It wastes their work, and a search that needs more never ends. Not built. |
| **Bound the age** | Chosen |

## Rules

- Each costlier class of a loop runs one search, or four that wait for vectors. Its age is then its own work divided by the class's share.
- A search that has waited for its class begins again at a new position, if the writes meanwhile would cost more than it has run. Without writes it never does.
  The estimate is 1 µs for each document and 0.1 µs for each link. Those figures are not measured; an error costs time, and no answer.
- That estimate is added to each slice, so writes cannot use up a share.
- In an overload, a `KNN` search gets half of a core for its first 250 ms, and does not begin on the pool if its next class would refuse it.

## Results

One run each, on two cores of a machine with a load average of 100 to 380, so only large differences mean anything. The changes were not measured apart.

| Build, documents, writes/s | Timely in the overload, to the capacity | Timely at half load afterwards | Without a reply |
|---|---|---|---|
| 0.4.0, 1,000,000, 9,000 | 0.21 | 0.004 | 591 |
| After, 200,000, 5,000 | 0.61 | 0.82 | 0 |

## Later: the catch-up was the cost

On a machine where the searches of that test took twice as long, the collapse remained: 6 to 23 answers/s of a capacity of 85, none of them timely, and a loop that stalled for 6 s.
With 16 connections, a search of 57 ms took 329 ms of CPU time. Half of that went to the replaced links: a lookup in each delta for each row, and then a hash map of small vectors.

| Change | Result, on two busy cores under 3,000 writes/s |
|---|---|
| Searches beyond the 16th wait on their loop and not on the pool, and drop their progress when it becomes stale. In an overload, a search of the pool first passes its loop's queue. The backlog is counted on arrival. | Timely answers rose from 0 to 0.52 of the capacity |
| Replaced links are merged into one array with chained buckets, after a quarter as many lookups as links | Their share of a profile fell from about 50% to 1%, and that search took 63 ms |
| With both, and half of a core for a class with a queue | 0.95 |

**Wrong guess: a costly search is the one to slow down.** At 18 million vectors, the slowest answers took 4 to 10 s. A quarter of a core for 0.4 s and a ninth afterwards gives 3.9 s, their
most frequent latency, for a search of 0.6 s. Each also held back about 130 searches of its connection. A `KNN` search now gets half of a core for 2 s, with or without an overload, and counts fourfold when another search selects a loop.
