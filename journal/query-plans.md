# Query plans without cliffs

## Problem

The cost of a search without `KNN` followed its match count, and that of a filter its spelling. At 12M
documents a sort by a tag took 1.7 s, a phrase 142 ms, and the first page of a 50% range 14 ms.
`scripts/measure_queries.py` now times 135 shapes, and compares the replies of several nodes.

Figures are medians through the socket, alternating with 0.3.0 on three cores, at 3M × 32 `text`
documents with fields. The machine had over 100 runnable threads on 32 cores, and only 0.3.0 had
link-time optimization, so ratios below 1.5 mean little. About 0.2 ms is the Python client. No reply without a vector
clause differed. The row of the word hashes is from a later run of the new node alone.

| Rule | Shape | 0.3.0, ms | With the rule |
|---|---|---|---|
| Count in the indexes | First page of a 50% range | 6.7 | 0.7 |
| | `ismissing` of a number | 3.3 | 0.3 |
| One condition for each field | `@price>=a @price<b`, 50% | 20 | 1.1 |
| | 1,200 tags; excluded | 130; 154 | 6.2; 6.7 |
| | 500 ranges; 500 `!=` | 105; 100 | 7.2; 6.1 |
| Read the smaller side of a range | Two ranges of 90% | 22 | 3.1 |
| Locate the page by keys | 50% range, sorted by its field | 164 | 1.0 |
| | `SORTBY price LIMIT 100000 10` | 747 | 24 |
| Bounds of blocks | `* SORTBY brand`; `title` | 906; 576 | 3.5; 3.6 |
| | `SORTBY title LIMIT 1000 10` | 696 | 46 |
| Documents last, prefetched | Phrase; with a 10% range | 55; 56 | 30; 7.5 |
| Word hashes | Phrase | 55 | 6.7 |

## Counts

A single term, range or `ismissing`, or its negation, has an exact count in each segment. The count is
corrected for the pinned position under the field's lock, as an estimate is. Only the segments of the page
are listed. Any other filter is still listed whole, because the total is exact.

## Sorting

| Option for texts and for ties by key | Memory | Why not |
|---|---|---|
| A numeric index on the first 8 bytes | 13 bytes a row and field | It slows every write and load, and keys share more than 8 bytes |
| An order of the term table | None | A value's order is not that of its terms, and it orders no keys |
| A sorted permutation that the first sort builds | 4 bytes a row | That first sort is the cliff again, on each new replica |
| Ties in the unsorted order | None | It changes documented replies |
| The least and greatest 31 bytes of each 64 rows (chosen) | 1 byte a row and field, 0.5 for keys | |

Only the last was built. Blocks are read in the order of (value bound, key bound), which takes about 64
documents for each hit at any selectivity. A write can lower a bound but not raise it, because the filter
index cannot read the other 63 documents. It marks the bound as loose, and a sort that visits the block
tightens it, for at most as much as the sort costs anyway. Bounds differ between nodes and never change a reply.

A numeric order selects `filter AND key range` for consecutive ranges that double, with the ordinary
evaluator, and starts at the filter's own bound. Matches before the page are only counted.

## Phrases

Positions in the postings would cost an allocation for most terms. A Bloom filter of word pairs (8 bytes)
can only reject, so each match would still be read. One hash byte for each word, in order, also confirms: a
row that has the word, and that byte only once, has the word there. It takes 8 bytes for each 8 words, and
values of over 32 words have none.

## Filter evaluation

`examples/measure_evaluation.rs` in `crates/filter`, at 20M rows, with warm caches for the estimate:

| | Estimate, µs | Listing 0.01%; 0.1%; 1%, µs | Check of a random row, ns |
|---|---|---|---|
| Tag | 0.7 | 8; 34; 170 | 35 to 42 |
| Range | 5 | 145; 290; 1,200 | 36 |
| Two ranges | 11 | 1,300; 3,200; 9,900 | 41 to 61 |

An estimate stops after 4 segments if their counts agree, and otherwise reads 16 or 64. A listing costs 2
to 6 ns for each bucket entry, where reading 4 bytes at 10 GB/s takes 0.4. A check is one cache miss and one
page walk. Gathering a column for the surviving rows, in place of prefetching all columns for all rows, took
two ranges from 90 to about 55 ns and left single conditions as they were. Huge pages for the whole heap
gave 15% to 35% more; the columns do not use them.

## What still grows with the index

- A sort by a `TAG` or `TEXT` field whose filter excludes that field's leading values reads every match, and so does an
  offset beyond a 64th of the matches: 0.2 to 0.5 µs each. The first is now the costly read of `bench spike`.
- A conjunction of wide ranges is listed for its total: 6 to 10 ms for two ranges of 50%.
- An estimate multiplies the fractions of its operands, so it is far too low for `new york`.
- A `VECTOR_RANGE` on another field than the search's rows ignores the rest of its filter.

## Ranges beside a filter

A range ignored the rest of its filter: beside a 0.1% tag, a wide or negated one scanned the index for 150 to 220 ms. Each range term is now
replaced by the constant that favors a match, and only the matches of that filter are measured. They are listed at the pinned position, until
they outnumber what a traversal costs, so all nodes choose the same method.
