# Stems, BM25 and hybrid search

## Problem

`running shoe` missed `running shoes`, and matches had no order. A new replica builds its text index before it serves, and `apply` spends most of its
time on filter indexes, so ranking had to add almost nothing to either. Scores also had to be equal on all nodes at one position.

## Stems

| Option | Why not |
|---|---|
| Index stems in place of words, or beside them | A stemmer call for each word of each write. The first breaks `VERBATIM`, phrases and prefixes, and the second adds postings. |
| Run the English rules backward, pruned by a Bloom filter of the process (7eba2d3) | English only, 10 MiB of statics, and expansions that differ between nodes |
| One vocabulary for each index | Reference counts and a lock shared by all segments, or it keeps every word forever |
| Stem a segment's words at its first search | That search is a cliff on each new replica |
| Stem each new word of a segment, and keep 8 bytes if the stem differs (chosen) | |

Only the last was built. In a profile of a sync of 1M titles with 16 dimensions, where the index weighs most, the stemmer had 3% of the samples, and the
vocabulary and the repeats 0.3%. English words with a last letter that no rule changes now skip the stemmer; that gain was not measured. 38M random words in 19 languages made no stemmer panic, which
would stop every node.

A query expands a stem or a prefix to exactly the words of the pinned position: those with an unchanged row, and those of the old documents. After that it is an ordinary list of terms, and
counts, estimates and the undo path needed no change. A prefix scans a column of the first 4 bytes of each word, and not the 48-byte entries.

## Frequencies and lengths

| Option | Why not |
|---|---|
| A frequency beside each posting, with block maxima | Roaring bitmaps have no payload, and slots are reused, so blocks change in the middle |
| The word hashes that phrases already store | Free, but they give no bound, so every match is read; values of over 32 words have none |
| The n-th occurrence of a word is a posting of level n (chosen) | |

A word that occurs once costs nothing more. A removal is also one edit for each occurrence, so it needs no extra lookup, and a contested row of a torn copy ends exact.
Lengths take a 2-byte column, and a list of the rows of each length up to 31.

Those lists are ordered by impact. MaxScore skips the longest lists that cannot reach the last hit, and reads the high levels and the short values. A bound is computed
by the operations of the score, written as `c / (1 + k / f)` so that each is monotonic. It therefore decides ties, which matters because titles of one length nearly all tie.

Ties are ordered by slot. By key, as other orders break them, a rare word would read the documents of all its matches.

## Statistics

They are counted for each search, segment by segment, and corrected from the undo log as counts are. Replicated totals for each word would have cost a shared update for each
posting. Hidden expired documents are left out, so that their deletion changes no score.

## Results

Times are in µs, through the socket from Python, for words of random titles of `--distribution text`. Tantivy ran in the client's process on one merged segment, with its total.
Both were pinned to one core of a machine with over 500 runnable threads, and vecgraft was built without link-time optimization. Means are the range of three alternating rounds of 300 queries, at 3.56M titles. `PING` took 27.

| Words | Mean | Tantivy | Median | Tantivy | p99 | Tantivy |
|---|---|---|---|---|---|---|
| `a` | 318 to 407 | 465 to 483 | 233 | 76 | 2,355 | 5,780 |
| `a b` | 611 to 810 | 291 to 307 | 448 | 84 | 5,135 | 4,768 |
| `a b c` | 543 to 730 | 190 to 233 | 365 | 76 | 3,053 | 2,580 |
| `a \| b` | 1,104 to 1,193 | 1,314 to 1,453 | 881 | 463 | 3,771 | 9,244 |
| `a \| b \| c \| d` | 2,070 to 2,268 | 2,293 to 2,537 | 1,569 | 1,050 | 8,498 | 14,073 |

The target of 1.5 times Tantivy holds for the means of single words and alternatives. It is missed for conjunctions, and for nearly all medians. Without its total Tantivy was at most a quarter faster.
[The manual](../docs/text.md#speed) has the times at 10M, where Tantivy was not run.

One run of 400,000 such titles with 8 dimensions, against 78c2c7d, on the same machine. Other changes lie between the two, so these bound the cost of ranking only roughly.

| For each document | 78c2c7d | With ranking |
|---|---|---|
| User CPU of a write, µs | 52 | 49 |
| User CPU of a replica until it serves, µs | 5.5 | 4.9 |
| `used_memory`, bytes | 366 | 383 |

## What is left

- A rare word costs about ten dependent cache misses in each segment: its stem, its entry, its levels. Tantivy pays them once. Passes that prefetch across segments would overlap them.
- A union of a few small bitmaps goes through a list and a bit array and back, even if only one of its words exists. That was 10% to 20% of a search's samples.
  A conjunction then checks a list row by row, where two bitmaps would be intersected with SIMD.
- The exact total lists the matches of every query with several terms. `FT.HYBRID` has no total and skips that.
- With several `TEXT` fields, only the searched word's own field bounds a length, so fewer postings are skipped.
