# Fine codes

**Problem.** At 300M × 768 the vectors are 920 GB. A smaller machine needs a fast disk or a holder for the last step of every search, and a
holder on disk is limited by its reads. `COMPRESSION SQ4` should do without both, at 800 bytes a vector and 0.85 of memory mode's rate, and keep P5.
Commit 7eba2d3 had a first version, for uniform codes and searches without pinned graphs.

## What is encoded

`experiments/fine_code_designs.py` re-ranks the exact 200 nearest neighbors of 500 queries among 300,000 vectors, at 4 bits for each dimension.
Cells give recall@10, recall@100 and the error of a distance.

| Code of | mpnet | `text` |
|---|---|---|
| The centered vector | 0.961, 0.970, 0.55% | 0.954, 0.970, 0.54% |
| **What the mixed-precision code misses** | 0.986, 0.990, 0.18% | 0.986, 0.989, 0.18% |
| The same, with the code's head weighted by 3 and its tail by 1.5 | 0.991, 0.992, 0.14% | 0.989, 0.992, 0.14% |

The first row needs no quantizer and would never change, but leaves nothing for the graph's own misses. The third moves the noise out of the
directions in which neighbors differ most. It was not built: it takes a further matrix product for each query and three for each vector.

The stored norm is chosen so that a vector is at distance 0 from itself. The error is then `2 (q − x) · e`, which shrinks for near-duplicates.

## A new quantizer, and pinned searches

A second table of fine codes during a replacement would be 127 GB more at 300M, on the machine that chose compression for lack of memory. So they are
replaced in place, behind the recode cursor, and the deltas carry them. The cursor passes 4 slots for each insert instead of 16, which costs the stream the same bytes.

| For a search whose slots are recoded or reused | Outcome |
|---|---|
| Encode the old vector again, as 7eba2d3 did | A remote replica then needs a holder after all, at random moments. Kept only for damaged rows and for rebuilt nodes, which have the vectors. |
| **Copy the replaced rows into the graph's history** | They share its byte limit, and a search walks the few steps since its version |

Each row has a checksum over its slot, its quantizer and both codes. It replaces a digest, which would make the primary encode each insert twice more.
The price is that two nodes with different arithmetic would not notice it; tests compare the instruction sets instead.

Under `IP` the norms of the entry points come from fine codes too. They were the last vectors that a traversal read.

## Keeping P5

No effort makes up for a misordered neighbor. Each probe therefore orders its 100 true neighbors by fine codes, and the mean share of misses is added to
every measurement. Adding each query's own misses was rejected unbuilt: some group of 32 queries would miss its target by chance, at every effort, and end in exact search.

The sum counts a neighbor twice if both the graph and the codes miss it, which is about 0.001. If the codes take over 70% of the allowed misses, as on random
vectors, the calibration record turns them off and searches use the vectors.

## Result

`scripts/measure_storage_modes.py` on `text` at 150,000 × 768, with two cores for each replica on a machine at a load of 500, in four alternating rounds without writes:

| Replica | Bytes for each vector, with its key | CPU time for a search | Recall |
|---|---|---|---|
| Memory | 3,424 | 346, 347, 347, 360 µs | 0.991 |
| Remote, `SQ4` | 758 | 358, 374, 343, 355 µs | 0.977 |

On 200,000 mpnet embeddings, in a build without link-time optimization, they took 388, 468 and 552 µs against 440, 468 and 612, at recalls of 0.993 and 0.980. Both used the least effort.

## In the first stage

`bench time-to-serve --distribution text --rows 40k --dimension 768 --link-mbit 100`, one run each:

| | Without compression | `SQ4` |
|---|---|---|
| Bytes on the wire for each document before serving | 224 | 631 |
| Time-to-serve, to the raw copy time | 0.094 | 0.222 |
| All vectors local | 1.12 | 1.25 |

So fine codes cost the first stage a factor of 2.35. At 300M their 121 GB add 97 s at 10 Gbit/s, by extrapolation. A stage of their own, between the two, would serve sooner. But
answers must not change when they arrive, so a holder would have to supply fine codes meanwhile, under the asker's quantizer, and the replica would depend on its holders during the spike. That was not built.

## A check in each search

One mean for all queries [hid the variants of a product](bugs/fine-codes-misorder-variants.md). A fine code's step gives the deviation of its own error, within 25% in the
kernel test. So a search for `k` hits ranks `k` / 10 + 4 more, and sums the probabilities that its candidates lie on the other side of the boundary behind the last hit.

The difficulty is that ordinary candidates also tie by chance, and a `remote` replica without a holder cannot answer a search that needs vectors. A simulation at `k` = 10 with normal
errors gave these shares of repeated searches and of missed neighbors. *Ordinary* has the density of `SQ4` on text, and *dense* four times that. A *group* is tied within the error.

| Repeat the search if it expects | Ordinary | Dense | Groups of 3 | Groups of 4 | The last hit is one of 50 |
|---|---|---|---|---|---|
| Never | 0%, 0.014 | 0%, 0.049 | 0%, 0.066 | 0%, 0.099 | 0%, 0.098 |
| Over 0.5 misses | 7.5%, 0.010 | 54%, 0.011 | 28%, 0.047 | 68%, 0.031 | 92%, 0.008 |
| **Over 1, or over 0.35 at the ranks around too** | 0.2%, 0.014 | 64%, 0.009 | 2%, 0.065 | 86%, 0.013 | 99%, 0.001 |

The second row was built first, and failed the test of a replica without holders on ordinary queries. The third left one gap: if the tenth hit of every query of a group is one of three
vectors that the codes cannot tell apart at all, that group had 0.935. No count of ties separates it from chance, but the codes do: variants are far nearer to each other than to the query. So a search whose last hit
ties with a variant of itself is repeated too.

A range is repeated if it expects to miss 0.75 matches and 2% of all, as when its radius lies among variants. A bound of 1% would send a large part of the ordinary `SQ4` ranges to the vectors, by calculation, and 0.4.0
promises that a replica answers those without a holder.

## A margin for the radius

Ordinary `SQ4` ranges [missed 1.3%](bugs/fine-codes-miss-range-matches.md), and returned as many vectors from beyond the radius. The vectors would decide both, but a replica without a holder has none, and a
fallback only there would end identical answers. So a fine distance within one standard deviation beyond the radius counts as the radius. With normal errors that leaves 0.21 of the misses, and
half a deviation would leave 0.5, too near the promise once the graph's misses are added. The clamp is in the source of distances, so documents that change during a search and a negated term get the same rule.
