# The `text` distribution, and a load generator that is not the limit

## Problem

At 768 dimensions, 96% of `catalog`'s variance lies in 32 axes. The product therefore picks 64-byte
codes for it and reads 16 full vectors in a search, where real embeddings need 128 bytes and 29
vectors. Its queries come from the documents' distribution, and its documents had no text. A sync
that sends codes first and fetches exact distances remotely would look better on it than it is.

## Decision: a vector is a weighted sum of concept vectors

A document is a mean, a domain (16 categories), a category, 12 words and noise, each looked up in a
table of 8,192 random vectors with the variance r^-0.44 × exp(-r / 215) along axis r, randomly rotated.
78% of the words come from the domain's vocabulary and the rest from a global one, both by Zipf. The same
words are the `title`. 30% of the documents are edited copies of a template. A query has its own mean, 4
words and twice the noise. Each row is still a pure function of its index.

| Option | Outcome |
|---|---|
| Widen `catalog`'s network to full rank | Not built. A row would read 2.4 MB of weights, and the checker regenerates single rows. |
| Real vectors plus noise | Not built: the repository holds no real data, and 20M rows would be 80 copies of each. |
| A sum of 19 table rows | Chosen. `bench generate` wrote 1M × 128 in 0.7 s on two threads, and 250,000 × 768 in 2.8 s on three. |

## Comparison at 250,000 × 768

The real set is all-mpnet-base-v2 on package descriptions, with held-out package names as queries.
Distances are squared L2, over 400 probes; the spectrum is from 12,000 rows. The product's figures are from
`cargo run --release -p vecgraft-graph --example benchmark -- BASE QUERIES --recalls 0.95,0.97` on 2,000
queries. hnswlib has M = 16 and `ef_construction` = 200, on 1,000 queries. One graph each.

| | Real | `text` | `catalog` |
|---|---|---|---|
| Share of the variance in 16, 64, 128, 256 axes | 0.29, 0.56, 0.74, 0.91 | 0.26, 0.55, 0.73, 0.89 | 0.65, 0.97, 0.98, 0.99 |
| Squared length of the mean | 0.102 | 0.101 | 0.001 |
| Squared distance between the means of queries and documents | 0.046 | 0.046 | 0.001 |
| A document's nearest neighbor: 5th, 25th, 50th percentile | 0.23, 0.48, 0.61 | 0.23, 0.45, 0.61 | 0.35, 0.46, 0.53 |
| A document's 1st, 10th, 100th neighbor | 0.59, 0.80, 1.00 | 0.61, 0.80, 1.03 | 0.52, 0.66, 0.83 |
| A query's 1st, 10th, 100th neighbor | 0.71, 0.93, 1.12 | 0.75, 0.92, 1.14 | 0.52, 0.66, 0.83 |
| Local intrinsic dimension at queries | 26.2 | 24.5 | 22.0 |
| Code bytes | 128 | 128 | 64 |
| Effort for recall 0.95; 0.97 | 68; 130 | 65; 152 | 65; 93 |
| Code distances for recall 0.95; 0.97 | 1,601; 2,512 | 1,368; 2,499 | 2,202; 2,960 |
| Full vectors read for recall 0.95; 0.97 | 28.9; 33.3 | 26.0; 31.9 | 16.0; 17.9 |
| hnswlib's ef for recall 0.95 | 75 | 96 | 84 |
| hnswlib's recall at ef 16, 64, 256 | 0.793, 0.937, 0.987 | 0.786, 0.931, 0.976 | 0.709, 0.927, 0.996 |

`text` is 10 to 15% easier than the real set for the product at recall 0.95, and harder for hnswlib, whose
recall levels off sooner. A ratio to hnswlib on `text` therefore flatters the product: quote that on real
vectors. hnswlib's ef alone would not have exposed `catalog`.

Only this size and dimension are fitted. At 1M × 128 the spectrum is the first 128 axes of the same curve:
64-byte codes, effort 118 and 19 vectors for recall 0.95. Nothing above 1M rows was measured.

## What failed

The spectrum and the neighbor distances matched at the first attempt, and that proved little: the effort
varied over fourfold between settings whose distances differ by 10%.

| Domain words; their vocabulary; decay of word weights; domain and category weights | A query's 1st, 10th, 100th neighbor | Effort for 0.95; 0.97 |
|---|---|---|
| 0.5; 300; 0.8; 0.55, 0.45 | 0.78, 0.95, 1.13 | 211; 481 |
| 0.5; 300; 0.5; 0.7, 0.6 | 0.80, 0.95, 1.13 | The lowest effort gives 0.973 |
| 0.85; 100; 0.5; 0.5, 0.55 | 0.74, 0.89, 1.09 | The lowest effort gives 0.965 |
| 0.85; 300; 0.8; 0.55, 0.45 | 0.70, 0.88, 1.11 | 58; 131 |
| 0.8; 600; 0.8; 0.53, 0.48 | 0.78, 0.95, 1.17 | 104; 262 |
| 0.75; 400; 0.75; 0.56, 0.47 | 0.77, 0.94, 1.15 | 90; 230 |
| 0.7; 300; 0.7; 0.55, 0.5 | 0.79, 0.96, 1.16 | 80; 160 |
| 0.78; 300; 0.75; 0.55, 0.48 (chosen) | 0.75, 0.92, 1.14 | 65; 152 |

The noise, the mean and the queries' word count also varied a little. The likely cause of the difficulty is a
heavy global word, which puts a query's neighbors in other domains.

## Query frequencies

On `text`, the index of a repeated request is hashed to a Zipf rank among 20,000 queries, so the first query is
7% of the traffic. Nodes at equal rates still send equal queries at equal times. Recall counts each query once.
`catalog` and files keep the uniform cycle: the fault runs need many distinct queries in a short window, and
peers are measured that way.

## The load generator's limit

`time-to-serve` had 16 connections with one search each. At a fixed rate there are now up to 256, whose
pipelines hold one second of searches, and each thread reports its CPU share and its own delay.

`bench search --seconds 3` against 3d7dd7d with 100,000 × 128, server and client on three cores each of a heavily
loaded machine, three alternating runs:

| Connections × depth | Searches/s in a closed loop | Busiest thread's CPU share |
|---|---|---|
| 16 × 1 | 31,800, 36,700, 35,300 | 0.43 to 0.57 |
| 64 × 1, the old default | 27,700, 48,800, 46,300 | 0.57 to 0.71 |
| 256 × 1, the default | 40,800, 53,700, 54,200 | 0.73 to 0.83, which was reported as the limit |
| 256 × 4 | 43,800, 47,300, 55,800 | 0.51 to 0.60 |

| At 20,000 searches/s | Requests that waited in the client, of 75,000 | CPU share | Own delay, p99 |
|---|---|---|---|
| 16 × 1 | 31,231, 15,045, 4,447 | 0.27 to 0.32 | 0.5 to 0.7 ms |
| 128 × 157, two threads that poll every connection | 0, 0, 0 | 0.67 to 0.76 | 1.9 to 5.0 ms |
| 128 × 157, four threads that poll the busy ones (chosen) | 0, 0, 0 | 0.31 to 0.33 | 0.6 to 2.2 ms |

More connections alone nearly made the client the limit in another way, through the cost of `ppoll`.
