# Choosing the search effort

The sections up to "The margin for a size that has changed" describe the first design, which
minimized the effort on probes. "A floor for the slack" replaces its tuning, ground truth and size margin.

## Problem

Recall@10 must be at least 0.95 by default, on any data and for the queries that clients really
send. The beam that achieves it ranges from 32 (2 dimensions) through 100 (1M catalog vectors) to
740 (20,000 uniform vectors of 128 dimensions), so no constant works.

All tables give recall@10 and, in brackets, distance computations per search, for 500 queries,
in-process. "Catalog" is 1M × 128; "real" is 60,594 mpnet embeddings with titles as queries, on the
graph of commit `64ab227`.

## What to measure on

| Probes | Catalog, beam 64 | Real, beam 96 |
|---|---|---|
| Held-out queries (the truth) | 0.939 | 0.950 |
| Stored vectors | 0.978 | 0.990 |
| Stored vectors, own node hidden | 0.916 | 0.972 |

The first version (`c2c303e`) searched for stored vectors as they are. It reported 0.97 while clients
got 0.93: once a search reaches the vector's own node, that node's links are the answer.

Hiding the node (`a7dbde0`) errs in both directions. On the catalog it is too hard, because pruning
removed links that the hidden node made redundant. On the real data it is still too easy, because
titles are not descriptions. So both kinds of probes must pass, and once 512 real queries are
known, the stored ones may miss 1.6 times more neighbors than the target allows.

## Fixed beam or stopping by distance

Sampling queries does not help the first ones. With a fixed beam, queries from another embedding
model got 0.886 to 0.936, and queries near groups of 50 near-duplicates got 0.676, while the probes
said 0.974 and 0.987 (`tests/test_recall.py`, 20,000 vectors).

The alternative keeps expanding nodes within `(1 + slack)` times the K-th distance. "Gap" queries are
shifted by a constant vector of norm 1.5 and normalized; "random" ones are isotropic.

| Catalog | Held-out | p99 of distances | Gap | Random | K = 100 |
|---|---|---|---|---|---|
| Beam 80 | 0.956 (2,156) | 2,562 | 0.892 | 0.721 | 0.958 |
| Beam 100 | 0.969 (2,602) | 3,102 | 0.916 | 0.762 | 0.958 |
| Beam 128 | 0.980 (3,207) | 3,808 | 0.941 | 0.811 | 0.958 |
| Beam 32, slack 0.20 | 0.950 (1,759) | 3,624 | 0.986 (13,935) | 0.955 | 0.995 (13,237) |
| Beam 64, slack 0.25 | 0.978 (2,596) | 6,242 | 0.998 (26,609) | 0.989 | 0.998 (19,865) |

| Real | Held-out | Hidden node | Gap | Random |
|---|---|---|---|---|
| Beam 192 | 0.965 (2,417) | 0.982 | 0.943 | 0.691 |
| Beam 64, slack 0.15 | 0.974 (2,726) | 0.982 | 0.975 (13,595) | 0.712 |

By itself the slack saves 13 to 16% of the distances at equal recall on the catalog (interpolating
the fixed beams), doubles the p99 of the work, and lifts foreign queries above the promise at five
to ten times the cost. The two failing workloads rose to 0.988 and 0.993, the second together with
a fix of the re-ranking. The fixed beam is `a7dbde0`; the slack is `59821f5`.

Two corrections came out of the tables:

- **The slack over-serves large K and under-serves K = 1** (0.944 at beam 32). K below 10 runs the
  K = 10 search. Above it the beam grows with √K and the slack shrinks with K^-0.3: at K = 100, a
  slack of 0.10 gave 0.973 and 0.15 gave 0.989.
- **Random queries on real data fill the widest beam and still fail.** A search that reaches the
  limit scans all codes instead, if those are at most 24 times what it has read.

The calibrator finds the fixed width first, then the slack for half that width.

## A slack that the probes do not need

`test_recall.py` failed once with 0.929 for queries from another model, where it usually gives
0.996. My first suspect was the rule that kept the fixed beam if the slack cost over 1.5 times as
much. The calibrator's log of 12 runs never showed that outcome. It showed that the first
measurement of every run, at 2,000 to 4,000 vectors, chose width 32 and slack 0.06, the least of
both. So small a table needs no slack at all, and the search for the least passing slack ended at
its floor. On a busy machine that calibration was still in force at 20,000 vectors. Its width was
scaled up for the growth, which serves queries like the probes, but it was in effect a fixed beam.

The mistake was to treat the slack as a parameter to minimize, when its job is to protect queries
that were not measured. With the calibration held at 4,000 vectors, foreign queries on 20,000 get
0.945 every time (`serve_the_first_foreign_queries_with_a_calibration_from_an_easy_table`).

| Option | Outcome |
|---|---|
| A constant floor of 0.15 | Not built. On uniform noise nearly all vectors lie within 15% of the tenth neighbor's distance, so every search would fill the widest beam. |
| Synthetic foreign probes | Not built. They cost five to ten times as much as stored ones, and protect only against the kind of query that they imitate. |
| The least passing slack that is at least 0.15 or raises the probes' cost by a quarter over the fixed beam | Chosen: 0.998 in that test. It changes nothing from about 20,000 vectors on, where the probes need more than 0.15 anyway. |

The fixed-beam outcome is gone too, since it gives no protection either.

## An effort that ran away after a failover

In a 40-minute run under 15,000 writes/s, searches on all six nodes were seconds late after one of 13
failovers, with recall unharmed. The effort was not logged, so the cause is inferred. Three paths to
a huge effort or to exact searches were found by reading, and all are closed:

- A known neighbor was checked by its label only. If its slot was freed and reused during a
  measurement, it stayed as a neighbor that no beam finds, which lengthened the measurement and bred
  more of them. Distances are now recomputed for every test.
- A new primary starts with 64 real queries. Their standard error is at least 0.008, so one bad query
  failed every beam, and a target of 0.995 could not pass at all. Below 256 queries the mean suffices.
- If no slack passed, the result was exact search. It is now the full width with a slack.

## Ground truth at any size

An exact scan for 1,024 probes at 300M × 768 takes hours.

| Option | Outcome |
|---|---|
| Exact once, then kept current from the stream | Not built. Every new sampled query, and every new primary, needs the full scan again. |
| A much wider search only | Not built alone. It cannot see a region that the graph does not reach. |
| A scan with a fixed budget that continues in the next measurement, plus a search six times wider | Chosen. Exact up to about 60,000 vectors of 128 dimensions, and on any index that stays static long enough. |

On a large changing index the truth is therefore mostly the wide search, and the measured recall can
be too high by that search's misses.

## CPU: three wrong guesses

- A budget of 64 GB scanned per measurement, guessed at 0.5 s, made a measurement take 3 to 4.7 s
  (in a build without link-time optimization, on a busy machine). With 16 GB it takes 1.2 s.
- Measuring after every 10% of turnover kept half a core busy under steady churn. Turnover is now
  routine (a tenth of a core); only a change in size and the first real queries are urgent.
- At nice 10 the thread still took whole scheduler slices from event loops: search p99 was 4.7 ms
  instead of 0.96 ms. Yielding after every probe starved it on a saturated machine, where a load
  then outran the calibration and searches stayed exact for minutes. It now runs at normal priority
  and yields only in routine measurements.

## The margin for a size that has changed since the measurement

| Power of the size ratio | Outcome |
|---|---|
| 1 (`c2c303e`) | Safe, but a load on a busy machine drove the beam up to exact searches. |
| 0.4 with slack, 0.75 without (`2441f8c`) | Fitted to the catalog, where the width went from 44 at 4,096 vectors to 128 at 594,000. I assumed that the slack would cover harder data. It does not: right after loading 20,000 uniform vectors, with a calibration from about 4,000, recall was 0.91 to 0.94 in all three runs that used slack, and `tests/test_recall.py` once saw 0.87. |
| 1.8 × ln(width / 10) / ln(size / 10), between 0.4 and 1 | Chosen. A wide beam on a small table shows that the data is hard: this gives 0.45 on the catalog and 0.8 on uniform noise. The same load gave 0.965 or more in 16 of 16 runs. |

That fit scaled only the width. In 126 runs of `tests/test_recall.py` on 2 contended cores, every
workload stayed at 0.979 or more except uniform noise of 128 dimensions, whose minima were 0.960 and
0.962. There the slack decides the recall, and the slack that is needed rose from 0.136 at 4,000
vectors to 0.187 at 20,000, while the width rose from 161 to 552: the fourth root. With the slack
scaled by that root of the width's factor, the minimum of 20 further runs was 0.975.

## A floor for the slack

The first design reported 0.98 while ordinary groups of queries got 0.81 to 0.93: near-duplicates
after a failover, a hard 5% minority, queries into deleted topics. Text queries on real embeddings
got 0.966. Each looked like its own fault, and I expected to need a better per-query test of convergence.

I traced unbounded best-first searches on 17 groups of 500 to 2,000 queries and replayed stopping
rules on the traces. A rule is good if one threshold serves every group. The table gives the
threshold that each group needs for recall 0.972.

| Signal at which a search stops | Catalog | mpnet | Uniform 32 | Minority | Absent topic | Near-duplicates | Gap |
|---|---|---|---|---|---|---|---|
| Beam width | 108 | 130 | 128 | 315 | 698 | 520 | 200 |
| Links seen to each result (capture and recapture) | 4.5 | 7.8 | 4.5 | 5.9 | 14.6 | 28.5 | 5.0 |
| Expansions over the mean time at which results were found | 5.2 | 9.7 | 5.7 | 7.3 | 17.8 | over 60 | 6.3 |
| Slack | 0.243 | 0.182 | 0.264 | 0.230 | 0.264 | 0.204 | 0.124 |

Recapture was my favorite, because it estimates the unseen neighbors directly. It fails on clusters,
whose members all link to each other while a nearer cluster stays unseen. Poisson regressions of the
misses on the slack and up to nine other signals saved up to 40% on real embeddings at equal recall
of the worst group, but added 20% on the catalog. So the slack already was the test. The fault was to
minimize it on probes, when the hardest group needs about 0.26 whatever the data. Misses fall by a
factor of e per 0.07 of slack, which gives the table of levels for other targets.

| Option | Outcome |
|---|---|
| Replicate the sampled queries | Not built. It cures the failover only, and protects no unsampled group. A count in the calibration does the same. |
| A lower floor, 0.20, with more only on evidence | Absent topics get 0.87 until they are sampled. It would save nothing on the catalog and MiniLM, whose farthest tenth of the queries needs 0.25 for recall 0.95. mpnet needs 0.19. |
| A cap of 512 on the beam | Absent topics get 0.938 and not 0.966, to save 15% on real embeddings. |
| A permanent floor of width 64 and slack 0.26 | Chosen. The size margin, the rebuilt graph's factor and the search for a least width are gone with it. |

Recall and CPU µs per search, in-process with `--example benchmark`'s loader on one build, so that
only the effort differs. The machine was heavily loaded; each time is the median of three or four
alternating runs.

| Effort | Catalog 1M × 128 | mpnet 250,000 × 768 | MiniLM 500,000 × 384 |
|---|---|---|---|
| What the first design chose | 0.971, 64 | 0.967, 99 | 0.966, 101 |
| Floor for target 0.97 | 0.976, 68 | 0.987, 220 | 0.977, 178 |
| Floor for target 0.95 | 0.959, 55 | 0.980, 142 | 0.969, 115 |
| Starting effort | 0.995, 112 | 0.994, 596 | 0.989, 574 |

On the catalog the calibrator moves between the floor and the next level, about 20% dearer, because
the farthest 3% of the queries are right at 0.95.

The floor was not enough in four cases:

- **Dead nodes.** A search that they led fell back to the filtered traversal, whose slack shrinks with
  the rank of the results: 0.90 for deleted topics. Repeating the traversal with a beam of live nodes
  gives 0.96. Doing that always would read a state for each admitted node.
- **The repair of a mass delete** removes the paths through the dead nodes, and those queries fell to
  0.94 for the 3 s that sampling needed. With three more levels until it is measured they get 0.99.
- **Groups of 30 to 60 near-duplicates** in 48 dimensions gave far queries 0.88 to 0.91, while stored
  vectors, which find their own group, showed nothing. That refuted my first starting rule, two levels
  above the need of the stored vectors. The start is now three levels above the floor (0.97). Ten
  near-duplicates are in effect one result, so the slack is measured from at least 8% beyond the first:
  0.92 to 0.93 at the floor, for under 1% more distances on other data. The scan below lifts 60,000 of
  them to 0.956.
- **A full beam.** Scanning whenever the beam filled doubled the cost on MiniLM (391 µs against 204) for
  0.002 of recall. Requiring 1, 0.8, 0.65 and 0.5 of the slack gave those near-duplicates 0.981, 0.967,
  0.951 and 0.927, and scanned for 2.1%, 0.5%, 0% and 0% of the MiniLM queries. The product requires 0.7.
  Isotropic random queries on MiniLM still got 0.72: the codes are blind to them, the estimates are too
  low for the slack, and the bounds excluded almost none of 1,024 candidates. Such a list is now
  rejected, which gives 0.995 at 25 ms each. It also catches 0.1% of the mpnet queries, and raises the
  mean there from 220 to about 270 µs. Rejecting the scan's longest list too took 95 ms for no gain.

`measured_recall` was too high because a sampled query left the window after 16 s, long before the
incremental scan had covered the table, so its truth was a wider search with the same blind spots.
A scan of the codes takes about 3 ms per million vectors. Each probe now gets one at once, is searched
at every level, and leaves only its miss counts, so no truth is kept current. Through the socket the
reported and true recalls were 0.986 and 0.987 on mpnet, 0.978 and 0.979 on MiniLM, and 0.984 and 0.983
on the catalog.
