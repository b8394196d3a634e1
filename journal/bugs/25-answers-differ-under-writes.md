# Bug 25: two nodes at one position differ under writes

**Found** earlier, and stated as an exception in `docs/search.md`.

**How it shows.** A transaction of 3,000 searches on 20,000 vectors, during which 500 are replaced, differs in 2% of its answers from
the same transaction on an idle node at that position. Every hit is right for the position; the searches find or miss other neighbors.

**Cause.** The undo log has documents and vectors. A traversal read the current links, slot states, entry points, codes and filter indexes.

## The first attempt

`878e868`, reverted by the next commit, pins the graph of an unfiltered `KNN`. Each delta first saves the cells that it overwrites. A search
copies a row and then undoes the edits of all later deltas, and does the same for a slot's state. It uses the entry points and the
quantizer of its position, and waits if that position's links are not applied yet. Resolve admits a changed document only if the
traversal found it.

The table has the differing answers of 3,000 searches in one transaction (20,000 × 48, `EF_RUNTIME 128`), and its CPU seconds. Each cell
has three runs on a heavily loaded machine.

| Updates during the transaction | Differing, before | Differing, pinned | CPU, before | CPU, pinned |
|---|---|---|---|---|
| None | 0 | 0 | 0.22 to 0.28 | 0.18 to 0.24 |
| 500 at once | 142 to 219 | **0** | 0.31 to 0.67 | 0.40 to 0.85 |
| 20 batches of 500 | 158 to 321 | 673 to 2,000 | 0.32 to 0.77 | 11 to 32 |
| 1,000 batches of 10 | 25 to 86 | 88, 267, and a client timeout | 0.19 to 0.42 | 2.6 and 61 |

So it cures the case that first showed the bug, and makes sustained writes worse. The applier took twice the CPU in the third row.

- **The cost** is a binary search in every later delta for each row and state. A slower transaction overlaps more deltas. One merged index
  for each read would bound that; it was not built.
- **The remaining differences** are, by reading the code, reused slots: the old links lead to a slot that now has another code and vector.

## The fix

A vector search on the shared graph now reads everything as of its position.

| What a search reads | How it gets the value at the position |
|---|---|
| Links and states | Each delta first appends the cells that it overwrites to a list (`graph/src/history.rs`). A search reads the current cell, then the list. |
| The links of its own position | `apply` changes the graph before it publishes the record, not after, so no search waits for them. |
| Entry points, counts, quantizer, effort | Pinned with the position |
| Codes and vectors of reused slots | The list has the codes of freed slots, and the undo log now also keeps the vectors of nodes that were dead at the position. |
| Matches of the filter | The current filter index, corrected by the old versions of the changed documents (`search/src/pinned_matches.rs`) |
| The estimated match count | It is a function of exact counts, so each count is corrected the same way. |
| Changed documents | Resolve admits one only if the search has proposed its node. |

A read looks a row up in each later step by binary search until that has cost as much as merging the step into its own hash table. So a
short search pays nothing for a large record, and a long one pays once for each step.

The list shares the undo log's limit. Only vector searches hold it, so `KEYS` and the like do not time out sooner. A node that has rebuilt its
graph works as before: it has no answers to equal.

Holding back writes during a search would be simple, but breaks the promise that a read never does. Validating afterwards that no visited
row has changed, and repeating the search otherwise, needs the same old values as soon as a transaction's position is fixed.

**Cost.** Differing answers and CPU seconds of 3,000 searches in one transaction (20,000 × 48, `EF_RUNTIME 64`), one run each on a machine
with a load of 300, where equal work varies by a factor of two. A slower transaction overlaps more of the updates.

| Updates during the transaction | Unfiltered, before | After | With a filter, before | After |
|---|---|---|---|---|
| None | 0, 0.14 | 0, 0.14 | 0, 0.30 | 0, 0.35 |
| 500 at once | 508, 0.26 | **0**, 0.20 | 1,042, 0.70 | **0**, 1.5 |
| 20 batches of 500 | 641, 0.39 | **0**, 0.22 | 1,765, 12 | **0**, 13 |
| 1,000 batches of 10 | 70, 0.15 | **0**, 0.24 | 514, 0.63 | **0**, 1.1 |

The applier took 6 to 9 µs for an insert instead of 5. A filtered search still visits every document that has changed since its position.
While resolve did so too, the third row took 4.0 and 28 s.

**Tests.** `crates/store/tests/search/pinned_links.rs`.
