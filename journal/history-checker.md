# The history checker and the fault driver

Written against the interface and the promises, by someone who wrote none of the server's logic. The
crate depends on no other vecgraft crate and has its own RESP parser.

## What is promised, and what checks it

| Promise | Source | Check |
|---|---|---|
| An acknowledged write survives any single failover, and the loss of one disk | P1 | Audit of every key on every node; the count that each later write returns; every read |
| A write is ordered after all that was shown before it | P1, positions | Real-time order of positions; no position twice |
| `READONLY`, `NOREPLICAS`, `OOM`, `LOADING`: not applied | Errors | A refused value is never a candidate, so seeing it fails |
| `TIMEOUT`: applied at most once | Errors | A pending value is consumed when first seen |
| A deposed primary acknowledges nothing, not even a write that changes nothing | P1 | One writer stays on each node whatever its role |
| No answer before one consistent position; caught up after any start | P2 | Reads against the model; position after a start; digests at equal positions, sampled at 50 Hz under load |
| `MULTI`/`EXEC` has one position | Positions | Same position in the model; for an unknown outcome, all effects or none |
| Hits exist, with their vector, fields, score and filter | P3 | Every hit of every search |
| Expiry is shipped as deletes | Commands | Not before the deadline; gone in the audit |
| Positions never decrease; `MIN` is obeyed | P4 | For each node, across restarts |
| Recall ≥ 0.95 and within 0.01; K hits if K match | P5 | 4,000 answers for each node and history, against exact search at their positions |
| Failover in 2 s; follower loss in 250 ms; survivors keep answering; no needless election; no unforced rebuild | Targets | Measured and reported, but no run fails on speed |

A later comparison of that table with the documents closed these gaps:

| Promise | Gap | Now |
|---|---|---|
| After a start, a node shows every earlier acknowledged write (P2) | `record` knew no starts, so this was never checked on separate machines, where the power losses are | The monitor sees a new `process_id` and bounds the start by `uptime_in_seconds`. A start is an interval: writes count up to its beginning, answers from its end. |
| Five voters tolerate two old or empty disks | Three voters only | `--voters 5`; each disk fault erases a second voter |
| `FAILOVER FORCE` on one of two voters keeps every acknowledged write, and the old primary drops out | Left out, since in general it may lose writes | `forced-failover` removes voters down to two, so P1 to P4 apply unchanged |
| A sync survives the loss of a relay or donor | One node synced at a time, in 50 ms, so nothing was relayed | `relayed-sync` syncs three or more over capped links. The logs' `bytes_by_source` show that syncing nodes do supply one another. |
| TLS changes no guarantee | The client has no TLS | Two runs through a local TLS proxy. TLS in the client's non-blocking driver was not worth its lines. |

Not checked here: `FAILOVER FORCE` where it may lose writes, `BACKUP`, `FLUSHALL`, TEXT filters,
`VECTOR_RANGE`, searches without KNN, `FLAT` indexes and a full disk. They have black-box tests of
their own, without random faults. A third comparison, with the command reference, found statements that
only the parser's and the store's tests covered: half-precision vectors, `--max-memory`, a `SCAN` cursor
on another node, `SKIPINITIALSCAN`, and TEXT, `ismissing` and range queries after a sync.
`tests/server/test_command_reference.py` now runs them through the socket. It found one defect: `SHUTDOWN`
replied `OK`, which redis-py reports as a failure.

## Unknown outcomes

A failover leaves up to 8,000 pipelined writes unknown, many on the same hot key.

| Option | Verdict |
|---|---|
| A general linearizability search | Exponential in concurrent unknown writes, and it would ignore the positions, which already give the order. Not built. |
| Wrap each write in a transaction with a marker key, and read the markers afterwards | Exact, but doubles the writes and never tests a plain `HSET`. Not built. |
| Stop checking a key after an unknown write | Hot keys would be unchecked after the first fault, and they are where races show. Rejected. |
| Replay each key in position order; an unknown write is pending, and is applied only when an observation needs it | Linear after a sort. Chosen. |

Every vector is written once, so an observed value names its write. Two gaps remain. A pending delete
has no upper bound, so it can explain one later loss of that one key. A key with a pending write is
left out of the ground truth from then on, which makes recall look slightly better.

A test with 20 seeds of correct histories, in which unknown writes land late or never, guards against
false alarms.

## Does it catch defects?

`check/tests.rs` plants defects for each promise in synthetic histories. Those do not test the recorder, so
three were also planted in a throwaway build of the server:

| Defect | Result |
|---|---|
| Serve after a start without catching up | 732 violations of P2 and 267 of P4 in 4 faults |
| Reply `READONLY` where the outcome is unknown | 482 of P1, 29 of P2 and 662 of P3 in 6 faults |
| Resolve ignores writes made during the search | The server's own assertion ended it within a second, and the run failed on the crash |

A permanent test gives a real lone primary an old disk and expects P1 to fail.

## Partitions on one machine

A proxy cannot tell which node opened a connection, because nodes share one port and one source
address. Each node therefore has a network namespace. A `blackhole` route would give the sender an
error at once, which a real partition does not. Pointing the neighbor entry at an unused MAC address
drops packets silently and in one direction, and needs no firewall.

## What it found

| Finding | How | Outcome |
|---|---|---|
| Recall 0.925 after a load, on all nodes (P5) | The first `demo` | Calibration on stored vectors lacked leave-one-out. Fixed. |
| A follower's return made the primary begin a new leadership and fail the writes in flight | One needless election, seed 1 | The applier counted a membership entry as a skipped record. Fixed. |
| A healthy voter that restarted across a graph epoch rebuilt for 45 s | Seed 31 | It now fetches the links first. |
| Under full CPU load, recall was exactly 1.0 for minutes | The election test | The calibrator starved and searches fell back to exact scans. Fixed. |
| An empty replica reported `catching_up` | The replica crash test | Fixed. |
| One damaged bit in `consensus.state` stopped a voter for good | `corrupt-file`, seed 42 | It is now handled as an old disk. |
| A voter with a damaged log segment below its checkpoint stayed in recovery until the primary purged past it | `corrupt-file`, seed 42 | The segment is now purged. |
| A disk-mode node plans links slowly while its table has no codes: as primary at 16 dimensions, 1,700 writes/s against 29,400, which stretched failovers to 5.7 s | Seed 120; a slow rebuild in seed 1 | The planner reads exact vectors through system calls. Fixed. |
| Searches on all six nodes were over 3 s late for some seconds after one of 13 failovers, while writes were on time | The `trend` of a 40-minute soak | Only the shipped search effort is common to all nodes. Reading the calibrator gave three ways for it to run away, and all were closed. Thirteen quick failovers did not reproduce the stall, so which one occurred is unknown. |
| A node whose applier lagged wrote a checkpoint every 1 to 3 s | The log of seed 208, whose rebuilding disk-mode voter missed the recovery timeout at 16 dimensions | The schedule counted unapplied log bytes. Fixed. The seed passes now that short vectors stay in memory, but that fault still takes 91 s. |
| A disk-mode node answered only 20,000 pipelined `HMGET`/s of fields other than the vector | A slow audit | Each read went to another thread. Fixed. |
| `FAILOVER FORCE` was refused for two minutes as if an election were running, after five voters had been reduced to two | `forced-failover`, seed 221 | A removed voter's log ended at a joint membership in which the running nodes were a quorum, although their later logs ruled out its election. Fixed. It needs a successor that once rejoined with an empty disk and so still knows the removed voters; my first diagnosis, a missing membership test, was wrong. |
| `VOTER ADD` passed its 60 s timeout at 20M vectors, for the second of two replicas | The set-up of the first fault run at that size | Its first checkpoint had begun while it was a read replica, and stayed paced. Pacing is now decided before each sleep, and the command took 16 s. At 200,000 vectors the same procedure had passed. |
| A disk-mode primary fell up to 3 s behind 15,000 writes/s, with no slow commit | Gaps between acknowledgements on separate machines, all while that voter led | Direct writes evict the pages that the planner reads. Six alternating pairs gave 0.59 to 0.68 of the rate with buffered writes. Fixed; see [disk-mode-writes.md](disk-mode-writes.md). |
| 16 replicas at 400 Mbit/s took 27 to 33 s, where they had taken 23 s | Separate machines, whose round trips vary by milliseconds | The pacer took that jitter for a queue. With a higher bound on its threshold: 24 to 27 s. |
| A rebuilt replica's recall was 0.986 and the primary's 0.975 (P5 allows 0.01) | `churn` after ten turnovers | It calibrates alone, and chose a beam of 188 against 160. Open. |
| At 20M with three filter fields, four nodes on one machine barely sustained 15,000 writes/s | The log of slow batches in a fault run | A batch of 4,096 took 80 to 230 ms to plan and 135 to 330 ms to commit and apply. Open; see [publish-lock.md](publish-lock.md#filter-fields). |
| A disk-mode node returned only 14,000 vectors/s to pipelined `HMGET`s, on 4.7 cores, even from the page cache | The audit of that run | Each read goes to a pool thread and back, and the profile is mostly thread switches. Open. Handing a connection's consecutive reads over together should fix it. |
| A voter received a whole snapshot at 20M while its origin, the primary, was killed, and fetched it again after the election | That run's logs | It cost 7 s and no answer. The log does not say why the first one was dropped. Open. |
| `VOTER ADD` took 58 s at 20M | That run's set-up | The node's first checkpoint took 63 s, on tmpfs. Unexplained. |

None of the runs showed a lost write, a wrong hit or a decreasing position.

## The write delay on losing a follower

The limit is 250 ms. One loss in 100 took 304 ms, and up to 1.4 s on a saturated machine. The figure
was the longest write latency from the fault until the follower voted again, so I split it into three
phases. Five nodes on one 8-core machine, 10,000 writes/s, ten faults of each kind, in ms:

| Fault | Before | While the follower is gone | While it rejoins |
|---|---|---|---|
| Kill | 56 to 138 | 63 to 156 | 207 to 372 |
| Pause | 41 to 126 | 84 to 177 | 102 to 183 |

The loss costs next to nothing. Only a restart is slow, and the primary logged no slow commit in the
later runs that had that log line: the new process loads its checkpoint and replays on all cores,
which the primary needs for planning. With each node on its own machine, at the same rate, the
slowest of 703,505 writes across four kills and restarts of a follower took 110 ms. Consensus was my
first suspect, and needed no change. The summary reports all three phases. One later delay of 426 ms
did fall within a loss, with seven nodes on 8 cores and 2 s after a failover. No commit was slow
then either, and I did not find what delayed the primary.

At 20M vectors, with four nodes on 24 cores, the figure from loss to rejoin was 664 and 1,018 ms. The
half second before each fault already had 241 and 389 ms, and no commit was slow. That run was not
profiled. Its client forked to start the node, which later turned out to stop the client's threads for about 25 ms for each GB.

## An hour in one history

| Option | Verdict |
|---|---|
| Several short histories | The load stops for each audit, which lets repair and checkpoints catch up and so hides what a soak looks for. |
| Check windows while the load runs | Pending unknown writes and live versions must cross the windows, and the check takes the client's cores. Not built. |
| One history in memory | Chosen. It grew by 18 GB an hour, with copies on top when the threads' events were merged. Events are now kept in chunks, and the large variants are boxed. |

## Wrong guesses

- Recall parity first compared the primary's whole run with a replica's time after its sync. In a short
  trial, eight replicas with the primary's digest all differed by 0.014; a change of the calibrated
  effort in between is the likely cause. The first correction compared nodes only from the position
  at which all answer. That was weaker, because an early replica's first answers
  skipped the comparison. Each node is now compared with the primary from its own first position, and
  the answers from before the last node's start are a second sample that must reach 0.95 by itself.
- Parity still raised a false alarm of 0.011 between nodes with equal digests. Every searcher began at
  query 0, so a late replica's answer was paired with one that the primary gave 2.5 s earlier, which at
  10,000 rows is a whole turnover. Searchers now take the query from the clock. No limit changed.
- Seed 92 reported 88 violations of P1 and P3, and the fault was the recorder's. It read a history's
  initial state up to the first 4,096 absent keys in a row, but expired keys had left such a gap, so
  the model lacked documents that the previous history had written and audited. The scan now goes on
  until it has found as many documents as the index counts, and fails otherwise. No check changed.
- I expected five nodes and the client to fit on 8 cores at 15,000 writes/s. The primary alone needs
  5.2 cores for that at 128 dimensions, and a rebuilt node as many again, so a rebuilt voter never
  caught up and four runs ended in the recovery timeout. I read those as overload: the runs on 8
  cores now leave that fault out or use a lower rate, and say so. On 16 cores it recovers at the full
  rate, in 67 s. Those builds also had link-time optimization off, which made planning slower.
- At saturation, the delay on losing a follower includes the client's backlog, and reached 4 s. It is
  meaningful only at a rate that the primary sustains.
- A power cut that keeps `O_DIRECT` writes cannot expose a missing `fdatasync` of the log, which is
  written that way. The separate-machine runs test checkpoints, renames and recovery; the log's
  fsync rule rests on the simulation.

## The first one-hour soak

On c88681d, three 8-core voters and three 4-core replicas took 53.9M writes at 15,000/s through 19
failovers with no violation or rebuild. Latency was not level: in the last ten minutes the write p99 rose
from under 0.6 s to 3.3 to 3.9 s. In one of those minutes the primary logged 78 commits of over 200 ms,
and those that we read waited for the followers. The primary ran near its machine's capacity, and other
runs on such machines lost CPU time to their hosts, but neither was shown to be the cause.

Its logs had not been kept, so we repeated ten minutes of it with each machine's counters sampled every
5 s. One voter's host began to withhold CPU time, and the symptom returned whenever that voter led:

| Primary | Stolen CPU time | Median fsync | Disk writes, which follow the write rate | Commits over 200 ms |
|---|---|---|---|---|
| The other two voters | 0.4 to 4% | 0.7 to 0.8 ms | 36 to 52 MB/s | 0 |
| That voter | 40 to 47%, later 19% | 5 ms, later 2 ms | 22 MB/s, later 37 | 20 |

- The primary needs 4.5 of its 8 virtual cores for this load, so it cannot sustain the rate on half of them.
- A p99 of 3.3 to 3.9 s is no stall. The client skips requests that are 3 s late, and 8,192 more are in
  flight, so any sustained overload shows as that figure.
- "Waited for the followers" was a wrong reading. The slow commits again had all their time in
  `majority_fsync_ms` while both followers were healthy. That span includes the primary's own Raft and
  network threads.

A disk that throttles after a while was the other suspect, but two machines took 60 MB/s of fsynced
writes for 56 minutes without falling behind. This shows a cause that is sufficient, not that the first
soak had it. The `trend` now has one entry
for each minute, names the primary, and separates failovers from steady latency.

## Second reading of three replaced checks

| Check | Finding | Change |
|---|---|---|
| The simulation's comparison of commits across a forced failover | As strict as both earlier forms. The fork index comes from the forced node, which cannot lower it unnoticed, because truncating a committed entry is a violation of its own. | None |
| The write delay on losing a follower | The three phases had replaced the figure from loss to rejoin, and the headline gave only the first. An outage across the restart was also split in two. | `overall` is that figure again. |
| Field writes leave links alone | Retrying until one round passed hid a defect that acts only once, such as on a document's first new field. | The vector digest may never change. A second case has too few rows for a quantizer, and gets no retry. |

## Checks that could pass without checking

A reading of the whole crate by someone who had not written it found these.

| Gap | Change |
|---|---|
| A soak restarted every node every few minutes, so a leak could not show in its trend | Node 0 and one read replica are never restarted. The first version replaced a kill of node 0 by a handover. Leadership then alternated in step with the schedule, and 70 s passed without one kill; now the successor is killed. |
| A node that crashed on `SIGTERM`, or hung and was killed after 120 s, passed | Its exit status is checked |
| A history in which no search, read or write succeeded had no violation | It fails |
| Filter indexes were checked only through the hits and the recall of searches | The audit compares the match count of one filter on each field with the documents |
| Only the first 2,000 answers with fewer than K hits were compared with exact search. On small data, small categories used them up on the first node. | Each is checked, by counting the live matches in a sorted list of the versions |
| `search --filter mixed` reported the recall of its unfiltered half only | It reports the lower one |
| `--kill-voter-after` killed nothing if the replicas served first, and reported a time anyway | The run fails |
| From the second trial on, the raw copy used the link that `--slow-replica-mbit` had slowed | The link is reset |
| A failed connection was dated at the end of its attempt, up to 1 s late. That probably is the one search that failed outside any fault: 120 changes of a link's queue made 32 attempts to connect time out, against none of 3,711 without them. | It spans the attempt, and keeps its whole message |
| An exception ended a thread of the failover tests without failing them | It is raised |

## The cost of a check

The check of ten minutes had not ended after six more on 4 cores. In a build without link-time
optimization, `zip` stayed a call inside the matrix kernel. Index loops, and generating each answer's
vectors once and together instead of twice and singly, cut the CPU time of a check from 47 s to 16 s.

## The second one-hour soak

On 91f329b, three 8-core voters and three 3-core replicas took 54.1M writes through 19 failovers and 40
restarts of replicas, with no violation or rebuild. No minute fell below 14,967 writes/s. Recall and disk
were level, and resident memory rose by 1.5% and 3.6% on the two nodes that never restarted.

The write p99 of the minutes without a failover still ranged from 34 to 646 ms. Each machine's counters
separate the causes:

| Stolen CPU time of the primary | Voter 0 | Voter 1 | Voter 2 |
|---|---|---|---|
| Up to 2% | 46 to 68 ms | 127 to 269 ms | 34 to 66 ms |
| 3 to 6% | 66 to 205 ms | 227 to 296 ms | 100 to 253 ms |
| 7 to 11% | 153, 153, 154 ms | 353, 534, 646 ms | 145, 159, 212 ms |

The median fsync stayed at 0.5 to 0.8 ms, and no commit took over 200 ms, so the rest of a batch's time is
planning and apply. Voter 1 was the slowest from the first minutes on. Stolen time also rose during the
hour, so a small drift of the product's own is not excluded: voter 2 had 34 and 43 ms in minutes 18 and 19,
and 60 and 66 ms in minutes 45 and 46, both with almost none stolen. A soak on dedicated cores would tell.

## The third one-hour soak

On 8055a8a, five nodes on one machine took 54.1M writes through 29 failovers and 27 replaced replicas, with no violation or
rebuild. Another benchmark used the remaining cores for the first 35 minutes, and the host withheld 3 to 14% of the CPU time for the first 29.
Write p99 of each minute, without failovers:

| Minutes | With a replaced replica | Without |
|---|---|---|
| 0 to 28 | 115 to 464 ms | 77 to 173 ms |
| 29 to 59 | 45 to 491 ms | 37 to 141 ms, median 49 |

So latency did not drift upward, and the peaks go with the replaced replicas, not with stolen time. Of 26 slow commits, 24 followed the
driver's deletion of a replica's directory, on a file system that the voters share and that is mounted with `discard`. That is the likely cause, but it was not isolated.

Runs on earlier commits that these replace in the manual: 75 faults at 50,000 rows on an 8-core machine of their own, where a follower's loss delayed writes by at
most 76 ms; and 7 faults at 20M without filter fields or disk mode, where write p50 was 187 ms.

## Probes for aliases, deadlines and limits

The checker passed hours of faults on 3d7dd7d, although that version had an alias race, tore transactions at a limit,
expired a large group of keys piecemeal, and paged differently on each node. The workload had no alias, no large
document, no shared deadline, and never sent one request to two nodes.

Adding them to the key model would have put them in the recall sample and the audit. Instead each is a *probe* on keys of
its own, with one value at each position, replayed by the register that the key model already used. An unknown write is
consumed by the first read that needs it. Without that, three unknown alias updates would excuse every later answer.

"Gone 1 s after the deadline on a current node" needs a meaning for *current*. `lag_ms` is the server's own claim, and a
limit in the client's time fails on any paused node. The check uses a position: that of the first acknowledged write that
was sent 1 s after the deadline. It holds under any load or fault.

Answers are compared only while nothing is applied, since a traversal may see the links of a record that is not published
yet. A write that changes nothing, before and after the searches, proves that no record was planned between them.

Violations on 3d7dd7d (`--binary`), one run each:

| Flags | Alias | Expiry | Transaction | Different answers |
|---|---|---|---|---|
| 4 faults, `--rows 70k` | 9 of 8,730 reads | 4 | 0 | 56 of 788 |
| 5 faults, `--rows 20k --server-flags "--max-memory 22mb"` | 39 of 35,377 | 11 | 0, with 653 refused | 84 of 768 |
| 2 faults, `--rows 10k --large-document-bytes 54m` | 2 of 3,141 | 17 | 1 of 83 | 24 of 576 |

My guess that `--max-memory` would tear a transaction between a `DEL` and an `HSET` was wrong: that version already
tested the memory limit once for a whole transaction. Only the limit of 256 MiB of changed documents tore one. That is
too heavy for a default run, so `--large-document-bytes` selects it.

After the fixes, 11 runs on five commits up to c71af94 had no violation, unforced rebuild or failed search on a surviving
node: 232 faults, 3.5M writes and 2.7M searches, with 10,000 to 70,000 rows of 16 to 768 dimensions on 8 shared cores. The
workload deletes no large part of the dataset at once, so it does not test cleared slots under faults.

## The two-stage sync on separate machines

Three voters (one in disk mode), five read replicas and the client each had a machine, with links capped at 400 Mbit/s and round
trips of about 2 ms. The data were `--distribution text --fields` at 768 dimensions. Three replicas (one in disk mode) were restarted
in a loop with a new shard count, mostly empty. The fifth stayed incomplete: by the failpoint in run 1, as `remote` afterwards.
Faults were kills, pauses, partitions, power losses (of the primary, of all voters, and of replicas in either stage), `FAILOVER` and an emptied voter.

| Run | Commit | Rows | Seconds | Acknowledged writes | Checked searches | Violations | Audit |
|---|---|---|---|---|---|---|---|
| 1 | 24f3036 | 150,000 | 200 | 198,714 | 109,912 | 0 | All 8 nodes |
| 2 | 309da90 | about 165,000 | 170 | 243,135 | 92,079 | 0 | 1 node, then a timeout |
| 3 | 8f755f7 | 60,000, cosine, drift | 120 | 181,053 | 84,232 | 0 | 7 nodes, then a timeout |

- Incomplete replicas served for about 1,500 node-seconds in total. Recall was at least 0.989, and within 0.001 between nodes.
- Every node but the `remote` one ended at 100 percent, and all digests were equal. Polls every 25 ms never saw a voting or leading node
  below 100 percent. With one voter in its second stage and another paused, the commit position stood still.
- Runs 2 and 3 exited with status 1, because the audit's 256 connections overload the client's capped link. In a repeat, sockets of
  memory-mode nodes too had replies queued and no ACK for up to 34 s. The failures themselves were not traced. Separate short histories then audited
  the missing nodes without a violation, but against the primary's documents. The audit should limit its connections over all nodes.
- Half of a second index was replaced by vectors of another subspace, to provoke a new quantizer. 6,153 answers of three incomplete
  replicas had exact scores. No field of `FT.INFO` shows whether the quantizer changed.

One idle replica of 174,640 documents, on 8f755f7. The raw bytes, estimated at 578 MB, take 11.6 s at 400 Mbit/s; plain TCP reached 363 Mbit/s.

| Measure | Seconds | Ratio to 11.6 s |
|---|---|---|
| First answer | 1.72, 1.85, 2.14 | 0.15, 0.16, 0.19 |
| All vectors | 15.1, 13.5, 15.1 | 1.31, 1.17, 1.30 |

On 24f3036, the longest gap between answers of a replica without vectors was under 25 ms when its holder was killed, 44 to 46 ms when it was
paused, cut off or lost power, and 88 ms when two were cut off. No search failed.

Open: the same measurement on a `remote` replica of 8f755f7 gave 47 answers in 22 s, six of them after 3.0 to 4.6 s, not in step with the
faults. By mistake its queries could include vectors of the second index, which are unrelated to the data. The likely cause is that such a query
falls back on a traversal with one round trip for each step. That was not confirmed.
