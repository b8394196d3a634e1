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
