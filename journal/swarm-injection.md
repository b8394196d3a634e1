# What limited a swarm at full size

## Problem

Ten replicas of 19M documents served after 40 to 50 s, against a limit of 14 s, and were idle for 27% of that time. Their two saturated donors sent
170 MB/s each, yet a replica received only 129 MB/s. Without any load, four replicas took 23 to 33 s from one donor that was half idle. The samples of
those runs show three causes.

## Every donor sent a whole copy

Each donor offered the chunks in the same order, so a second donor added nothing. The simulation (`transfer/src/planning`) had only donors as fast as
the members, which hides that. Here they have a quarter of a member's link. Cells give the slowest member's time as a multiple of a lone node's, and the copies that all donors sent.

| Read replicas; members | Offers | A random chunk that no peer holds |
|---|---|---|
| 1 and a voter; 10 | 3.88; 1.95 | 2.18; 1.09 |
| 2; 10 | 3.96; 2.39 | 2.28; 1.16 |
| 3; 10 | 3.94; 3.36 | 1.56; 1.18 |
| 3; 100 | 3.98; 3.38 | 1.66; 1.25 |
| 8; 100 | 3.96; 8.27 | 1.22; 2.25 |
| 2 at full speed; 10 | 1.08; 2.04 | 1.04; 1.16 |

**Chosen: random chunks as soon as a read replica can be a donor, and offers for a voter alone.**

| Rejected | Why |
|---|---|
| Random chunks always, without offers | It deletes 60 lines, but a lone donor then sends 3 to 6% more. A thousand members whose origin dies took 1.39 to 1.41, against 1.36 to 1.38. |
| Widen the choice while the last key ranges are requested | 1.39 to 1.45 in that case |
| Never ask a donor for a chunk that a peer holds | It spares fast donors up to a quarter of their copies, but leaves a member to its slow peers |
| One residue of the chunk indexes for each donor | Not built. Members would have to agree on the donors, whose speeds differ. |

## Documents used three of eight cores

They took 13 of the 23 s of the fastest replica, and the filter indexes cannot start before. Its fetch threads ran on 2.3 cores.

- Adjacent key ranges belong to one stripe, so all connections took turns on one or two locks, and took their page faults inside. Key ranges are now requested in random order. The transfer order
  itself cannot change, because members of two versions would misread each other's announcements.
- A connection waits for its next key range, receives it and loads it in turn, because the receive window holds a fraction of a chunk. There are now up to two connections for each core.
- A relay exported, packed and perhaps compressed each key range again for each peer, which costs about as much as loading it. It now forwards the bytes that it received (`transfer/src/recent_parts.rs`).
  So compression is paid once for the whole swarm, by the first member if the donor was too busy.

At full size, ten replicas then served after 19 to 25 s, where they had taken 40 to 50 s. That run has other changes too. These are three replicas of 3M documents over loopback, each node on 8 cores, in three
alternating pairs of runs. The host withheld much CPU time from the last two pairs.

| The first stage's transfer, s | Before | After | After, with default time slices on the donor |
|---|---|---|---|
| Idle donor | 1.86, 2.04, 1.69 | 0.79, 1.65, 1.74 | |
| Saturated donor | 1.26, 3.07, 2.77 | 1.12, 2.08, 2.51 | 1.19, 2.01, 2.79 |
| MB on the wire | 842 to 892 | 721 to 783 | |

Without a slow link the replicas' cores are the limit, so they served only 0 to 20% sooner from the saturated donor. The short time slice of the transfer threads gains about 5% at most, which is within the noise. It
stays because the donors' export threads had waited ten times as long as they ran, and at full size they now wait three times as long.

## The second stage took the cores of the searches

Its packets cost a replica about 2.3 of 8 cores, outside of the threads that have a niceness. While the event loops are over 80% busy, it is now limited to 5 MB/s for each core.
A replica that waits for its holders is not busy, so in the case where the vectors add most capacity they still come at full speed.

The first limit was 10 MB/s. At full size, three sampled new replicas then answered 0.77 to 0.91 of their later rate, and the router refused 3 to 15% of the searches. A search itself
cost 1 to 5% more, on 10% fewer codes. The kernel and the tunnel took 1.1 cores more, and the old replicas 0.4 to 0.6 cores as holders. Half the limit should return 9% of the capacity, by extrapolation.

**Not built:** fetching at full speed once searches are refused anyway. That ends the stage in about 25 s, but at little over half the capacity, and one flooded replica would make all others do the same.

**Cost.** A replica that stays saturated takes longer: by extrapolation 48 minutes instead of 12 for 300M × 768 on 64 cores at 10 Gbit/s.

## A complete member waited for the slowest

It went on relaying for a tenth of its fetch, which was 2.3 s for the fastest of the four replicas, and would be 11 s at 300M. Only the last chunks need
that, so it now waits for the time of 128 chunks: by calculation 0.9 s and 0.2 s.

## The replica's own work

It is about 5 µs for each document, and its profile is flat: a fifth is the kernel's zeroing of the pages that the store keeps, and no function has over 11%. The two largest spots were misses of the TLB.

| Change; samples of two syncs of 3M documents, of about 22,000 in all | Before | After |
|---|---|---|
| A term batch's tables get huge pages outside the budget, which the stripes use up on a machine of 32 GiB (`push_term`) | 1,495, 1,970 | 1,162, 1,251 |
| A segment's list of documents is sorted in a loop of its own (`build_segment`) | 2,634, 3,067 | 2,470, 2,517 |

Together that is about 4%. The total CPU time could not show it, because it varied by 15% on that machine. No other spot is worth over 2%: the term table's probes, the
rows by length, the sort bounds and four passes over each document's fields. **What stands in the way** is that sum, and the barrier between the last document and the first filter index.

A search on a replica without vectors costs 1.01 to 1.17 times as much as on a full one, and its holder 97 to 181 µs, or 6 to 8% of the search (six runs at 3M documents under writes).
A holder used to compute the SHA-256 of each vector whenever it was applying a record, and now checks a write counter of the slot. That gain was not measured by itself.
