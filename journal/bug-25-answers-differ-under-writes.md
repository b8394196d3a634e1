# Bug 25: two nodes at one position differ under writes (open)

**Found** earlier, and stated as an exception in `docs/search.md`.

**How it shows.** A transaction of 3,000 searches on 20,000 vectors, during which 500 are replaced, differs in 2% of its answers from
the same transaction on an idle node at that position. Every hit is right for the position; the searches find or miss other neighbors.

**Cause.** The undo log has documents and vectors. A traversal reads the current links, slot states, entry points, codes and filter indexes.

## The attempt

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

## What a whole fix needs

- The old codes and vectors of reused slots, dead ones included. A node without local vectors would need them from its holder.
- The filter index at the position. Matches can be corrected from the old documents, but the estimated match count, which chooses
  between traversal and scan and sets the budget, has no history.
- The effort of the pinned catalog, and no wait for links on an event loop.
- The saved cells within the undo log's limit. An insert edits some 60 cells, several times the bytes of a small document, so long reads
  would get `TIMEOUT` sooner.

Holding back writes during a search would be simple, but breaks the promise that a read never does. Repeating a search until no record
overlaps it never ends for a long one under steady writes.

**Test.** `return_the_same_hits_whether_or_not_writes_overlap_a_search` in `crates/store/tests/search/pinned_links.rs`, an expected failure.
