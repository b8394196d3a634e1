# Simulating consensus, and what it found

## Problem

Recovery depends on orderings that real processes reach rarely: a crash between two membership
entries, a restart inside a lease. The production code, openraft included, has to run through
thousands of such orderings, and a failure has to repeat.

## Options

1. **tokio's paused clock alone.** Not repeatable: its watch channel wakes waiters in a random order
   that only an unstable build flag can seed. It cannot pause or kill one node's tasks either.
2. **turmoil**, with one runtime per node. It has the same problem with the wake order, and steps
   every node at every tick.
3. **A small scheduler inside one paused tokio runtime.** Tasks are tagged with their process, and the
   next one is drawn from the *sorted set* of ready tasks, so the wake order cannot matter.

Option 3 was built, in about 240 lines. Killing a process drops its tasks, and pausing it skips them.
The seed also explores task interleavings. A run of 40 fault steps takes about 1 s of CPU.

## Defects found in the product

| Seeds | Symptom | Cause |
|---|---|---|
| Scripted | `VOTER ADD` on a lone primary ended its leadership | Raft forgets the quorum's last answer when the quorum grows |
| Most of 10 in the first 400 | No primary, for good | A leader without a quorum still sent heartbeats. Its follower saw no problem, yet won the tie-break for who starts the formation, or the half-replaced id did not count as a restart |
| 1 of those 10 | No commit, for good | A voter so far behind that its own log did not name it never left its session to fetch a snapshot, while its heartbeat answers kept the leader in office |
| 3 of the first 2,000 | Two clusters | `FAILOVER FORCE` succeeded on a node without any data, which knew of no voter to supersede |
| Scripted, after reading the code | An abandoned history led again | A superseded lone primary, added as a voter before it had synced, still found itself alone in its log |
| 1 of 10,000 | `FAILOVER FORCE` was reported as refused, but took effect | A purge raced with the start of Raft, after the forced entry was in the log |
| 1 of 10,000 | Two primaries, for good | Only the forced node knew which old voters to demote, and it was removed before it reached them |

The abandoned history shows the limit of random search: thousands of seeds with forced failovers missed it.

## Defects that only real processes found

The store and the write pipeline are models in the simulation, and three defects were there:

- An entry without a record counted as a skipped record. A write followed closely by a membership
  entry got `TIMEOUT` although it was applied, and the primary began a new term.
- A demoted primary never probed the address of its successor.
- Consensus asked the store whether it holds the shared graph, which takes a lock that verification
  holds for seconds. This one was found by reading, while looking for another cause.

## Mistakes in the checker

Three reports were wrong, and the checker was corrected without dropping a check:

- It counted a voter as a holder only if it had seen the fsync. A voter also holds entries that
  survived a crash before their fsync returned, and entries in a checkpoint written after a snapshot.
  Each caused one report.
- A forced node commits its own uncommitted tail, which may hold acknowledged writes, at indexes where
  the abandoned history committed other entries (5 of 4,000 seeds). That is inherent in forcing, and
  is now documented. Commits are compared within the history of the log that holds them.

## Planted defects

Each is planted at a seam, so the production code has no test switches.

| Defect | First caught |
|---|---|
| Acknowledging before the fsync | Seed 0 |
| Counting an unverified voter | Seed 5 |
| Confirming a commit index without a quorum | Seed 7 |
| Forming a group without all voters | Seed 0, and the scripted case |
| Keeping the Raft id across a restart | Seed 345, and the scripted case |

The scripted case is a primary that returns empty while one follower lags and the other is paused.
That plain Raft survived 345 random runs is why such cases are scripted as well.

## Comparing commits across a forced failover

Keying commits by history had dropped the comparison of the forced node's committed prefix with the
original history. An assertion restored it, but a second reading found two gaps that remained:

- It was armed only after `FAILOVER FORCE` had returned success, not when the call was interrupted or
  its node crashed and the new history began all the same.
- Any commit that equalled an entry of the forced history was exempt from the comparison within its
  own. Two nodes of the abandoned history could so commit different entries at one index unnoticed.

The checker now learns the fork index when the forced entry is first appended, and each commit names
the history that its node is on. Up to the fork index the two histories share one key, so there is one
assertion and no exemption. Unit tests of the checker pin both directions.

## An interrupted first formation

Seeds 4243, 5906 and 6967 failed a safety check. A first formation that was interrupted had left entries on one
node only. At the next formation the empty peers did not count as able to continue that log, so the node became the
only Raft voter and committed entries that one disk held. An empty peer now continues a log that starts at index 1
and has no commit.

## A readiness from one response, an index from another

Seed 1371 acknowledged a write that only one caught-up voter of three held. The leader kept a follower's greatest
index together with the readiness of whichever response came last, and heartbeats use another connection than
appends. A follower dropped its store and matched entry 101 as unavailable; then a 231 ms old heartbeat response said
"caught up". An acknowledgement now needs one response that says both. The default 200 seeds showed neither this fault
nor the previous one.

## A fault outside the model

In seeds 430 and 8799, one of two voters missed the first election, and the injector then erased the other, the only
holder of the first entries. No write had been acknowledged, but the voters cannot tell this from a loss of data, so
they stay down. The product is unchanged. The injector now spares that disk until the first acknowledgement, and the
fault model in `docs/guarantees.md` is narrower by this case. Recovery by `FAILOVER FORCE` was not tested here.

## Defects planted in the later rules

Each of these rules was disabled in the source, one at a time, in a temporary build. Its scripted scenario caught 27 of the 28 defects.

| Scenarios | Disabled rules |
|---|---|
| `identity_scenarios.rs` | The wait for unknown voters of the flag; former voters from the state, and from the log; committing a replica's log; exchanged disks; moved voters; forgetting `--voters` at a force; the directory's id; a backup's refusal of the original; a backup without a state; backups of two clusters |
| `fencing_scenarios.rs` | Contacting another forced history's voters, the seeds, and new seeds; yielding on a reply; the primary's time; fencing a clone; a replica's claim, and its condition on the address; sparing an added voter, and one that has fetched its data |
| `formation_scenarios.rs` | A removed voter's uncommitted entries; a claim on an earlier leadership |
| `distance_scenarios.rs` | Scaling the clock; scaling by the majority; the least of three pings |
| `scenarios.rs` | A voter's availability while it publishes a large record |

It missed the defect in which `VOTER ADD` does not scale the clock before the next measurement, because that measurement usually ends first.
`scale_the_timeouts_as_soon_as_a_distant_voter_is_invited` now catches it.

A second series planted 17 more defects, in the rules that had none and in the newest ones. The tests catch all of them.

| Caught by | Disabled rules |
|---|---|
| The simulation | A stalled leader's new term; obeying a forced seed; the check of an empty node's flags |
| Unit tests | The count of moved witnesses (three defects); a moved voter's first commit; the start on a full disk (two); a moved primary without stored seeds; an empty node's unrelated leader, and a peer without a commit |
| Real processes | `restored_until` at a participant; a backup beside a state of version 1; ignoring other seeds; finding voters through a seed; reading the log's tail before a force |

Two were missed at first. The moved primary without stored seeds had no test. The first scenario of the forced seed added that seed at a restart, which another rule covers.
The rules of `other_copies.rs` were [removed](bugs/read-error-at-start-loses-log.md) with that file.

The seeds 0 to 9,999 pass at 1e05431, and again at 104adf2. The random faults give no node a seed address, so only scripted scenarios cover the rules for seeds.
