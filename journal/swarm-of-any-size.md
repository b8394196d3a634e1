# A swarm of any size

## Problem

On separate machines, 100 replicas that started together raised the write p99 from 26 to 252 ms in one run. In another they caused an
election and 5,219 failed writes. [The earlier swarm](snapshot-distribution.md) had these costs for each joiner:

- a lasting join connection, a chunk connection and a probe connection on the origin, each with a thread;
- the graph headers from the origin, which hold the quantizers;
- a connection to every other member, and a further copy from the origin for each 32 members;
- all documents again from another voter, the primary included, once the origin had refused it for 100 ms.

Commit 7eba2d3 had a design for this, on an older protocol. Its version of `snapshot-distribution.md` and of `sync-yields-to-clients.md`
has its measurements. This entry keeps its admission, its random graph and its receive window, and says what differs.

## Design

| Part | Rule | Why |
|---|---|---|
| Join | One short connection. Four *tracked* members keep theirs. | They pin the log, and tell the origin that the swarm is alive. With a timer instead, a replica that retries at its memory limit would renew an outdated manifest for good. |
| Graph headers | From the member's parent in a ternary tree by join order, else from its ancestors | A member encodes them from its own graphs, one at a time, so [no manifest is buffered](bugs/46-sync-kills-donor.md). |
| Documents | [By key range](documents-by-key-range.md) | A lost origin is a donor that fails. The code that replaced it is gone, and with it the question whether it is lost. |
| Admission | A donor supplies four members of a swarm. Refused ones get retry times 50 ms apart. | A busy voter counts as chosen, so members never try a second one. |
| Offers | Each reply of a donor names a chunk that it has not offered before. | An offer is only a hint. A new donor's cursor jumps behind the first chunk that it is asked for. |
| Peers | 4 to 8, and a relay admits 10 | See below. |
| Read replicas first | Also those without vectors supply a first stage. Tracked members try a voter beside them, and keep it if it sends twice their chunks. | No status tells whether a replica's link is slow. The trial counts chunks, so it is short on any link. |
| Stages | A node that sends a first stage pauses after each chunk of a second one, for eight times that chunk's time. | In waves, 7eba2d3's donors were busy relaying vectors. |
| Receive window | Replaces the pacer, its probes and its controller | 7eba2d3 gave every connection the sender's least round trip, which throttles a distant receiver. A new connection now subtracts only the queue that all others see, and at most 20 ms. |

## What the simulation found

`transfer/src/planning` has no I/O, and `simulation.rs` runs it on max-min fair links with 800 chunks. Times are those of the slowest
member, as multiples of a lone node's.

| Version | 100 members | 1,000 members |
|---|---|---|
| Four dialed peers, and relays admit 12, as in 7eba2d3 | 1.79 | 1.92 |
| One more peer for each 8 chunks of backlog, up to 12; relays admit 16 | 1.25 to 1.78 | 2.50 |
| The same with 16 chunks, and a complete member relays until its receivers are complete | 1.26 to 1.30 | 1.42 |
| **8 chunks, up to 8 peers, and relays admit 10** | 1.23 to 1.27 | 1.37 |

Ranges cover eight seeds, and the other cells one.

- **A member with four crowded peers got less than half of its link,** for the whole transfer. No peer was slower than the others, so
  the review dropped none.
- **The last chunk hardly spread.** Whoever received it was complete and left. I first took that for a clique of early members, and
  tuned the degrees without effect. A rule that ends the relaying after 30 ms without a request has the same fault on a slow host, so
  only the bound of a tenth of the fetch remains.

## Polls, lists and holders

- The primary sent each node the list of all nodes, which is quadratic: by calculation 9 MB/s at 300 nodes. It also spread a burst of
  requests over a second, during which a new replica knew no donor. Above 16 nodes the list now travels down the stream tree. A poll
  beyond the budget of 1.5 MB/s gets the voters and eight replicas at once.
- Read replicas share 500 polls a second, down to one in 400 ms each. `lag_ms` is then too low by up to that interval.
- A node without vectors keeps links to at most eight replicas, and to the voters only until it reaches three replicas that hold them.

**Not built: relaying polls and holder requests through the tree.** So the primary keeps one connection for each replica, and each
voter one or more for each replica that lacks vectors while no replica holds them. A poll carries the quorum's confirmation and the
node's claims, which a relay would have to vouch for. A relayed holder request would cross up to six replicas of one core.

## The question for separate machines

On one shared machine, 100 replicas compete for cores with each other and with the voters, so it cannot tell the time-to-serve of
replicas that each have a core and a link of 400 Mbit/s, nor the write p99 of voters that have their own cores. Those two figures, for
300,000 × 768 at 2,000 writes/s, need 100 machines. Whether 300 joiners cause an election needs 300, because their memory exceeds one.
After the first run, a second one has to show whether limiting the relays repairs the waves.

## On separate machines

[Performance](../docs/performance.md#many-replicas) has the setup and the second series. The first series, one run each, had relays at
normal priority and without a limit:

| Replicas | Median; slowest to serve, s | Median; slowest transfer, s | The same in the second series |
|---|---|---|---|
| 1 | 14.9 | 5.0 | 4.3, 4.9 and 5.2 |
| 100 at once | 18.6; 23.0 | 9.8; 10.3 | 9.1; 10.2 and 8.9; 10.7 and 10.2; 14.0 |
| Ten waves | 17.2; 33.3 | 8.2; 15.5 | 7.6; 11.9 and 8.8; 13.8 |
| With the kills | 16.5; 20.5 | 8.7; 9.5 | 8.4; 9.3 and 9.5; 10.1 |

**The outage is gone, and the target of 1.5 times a lone replica's time is missed:** 1.7 to 2.1 at once, and 2.3 to 2.6 in waves.

- **The replicas' core is the limit, not their link.** It is busy nearly throughout, and a swarm moves about 19 MB/s where a lone replica
  gets 41. A member sends as much as it receives, through a tunnel on that core, and half of the members also send two streams.
- **In waves the first members were the slowest.** They relayed to the later ones at normal priority, while their own fetch ran at
  niceness 10. Relays now have that niceness too, and yield once they have sent 1.5 times their chunks. Together that shortened the
  slowest transfer by 2 to 4 s. It did not move the slowest time-to-serve, and I did not measure the two changes apart.
- **The redo takes 7 s on a lone replica, and up to 17 s on a member,** most of it system time. The likely cause is the one that
  7eba2d3 found: it writes vectors to reused slots all over the table, so the kernel zeroes each huge page of it before the replica
  serves. Not tried: storing only the fingerprint when the redo writes an absent slot, which leaves those pages to the second stage.
- **The origin's link stays full while the members are slower than it,** because its four receivers take chunks that spread slowly
  for lost ones. It sent about twice what a member received. Admission bounds that at four copies.

**With 300 replicas** the transfer took as long as with 100, and the voters sent as much. But the write p99 was 2.7 times its baseline
until all served, and the primary used 2.6 cores against 1.6 before. I did not separate its polls and holder links from the tunnels.
The origin sent about 1.5 copies of both stages. One replica had loaded its vectors after 79 s, but did not report all of them within the 100 s
of the run, probably because `INFO` waits for the first checkpoint.

**On one machine,** with 100 `remote` replicas in namespaces, links of 30 and 40 Mbit/s and a load average of 170 to 800, no run had an
election or a failed write. Most replicas did not serve within two to three times a lone one's time, and the write p99 rose to 0.4 to 1 s.
They ran at niceness 10 beside other jobs, and shared a disk with the voters, so these runs do not show the cause.

## After the cheaper redo

The redo no longer writes absent vectors, documents are [compressed](wire-compression.md), and relays have niceness +5. On one machine, 100 replicas
share 32 cores with the voters, so it still cannot tell whether the slowest of 100 replicas with a core each now serves within 1.5 times a lone
one's time, nor which phase makes the difference. That needs 100 machines once more.

Median seconds of each phase, as ranges over the runs. The data grew by a third from the first run to the last, and the rows are in that order.

| Replicas; niceness of their transfer threads | Join | Transfer | Indexes | Redo | Median to serve | Slowest |
|---|---|---|---|---|---|---|
| 1; +5 | 0.1 | 4.1 to 4.5 | 1.0 to 1.8 | 0.2 to 0.8 | | 5.5, 7.4, 6.2 |
| 100 at once; +5 | 0.4 | 7.9 to 8.8 | 0.4 to 0.7 | 0.6 to 0.7 | 10.7, 9.6, 10.1 | One or two did not serve within 29 s in each run |
| The same; +10, set from outside the process | 0.4 | 9.4 to 9.9 | 0.4 to 0.6 | 0.8 | 11.3, 11.8, 11.7 | 15.8, 15.4, 27.7 |

**The target is still missed.** A lone replica now takes half the time and the median member two thirds, so the ratio rose: 2.5 in the better runs. The redo
fell from 7 to 17 s to under 1 s. Compression left 77% of the bytes.

- **The transfer takes twice a lone replica's time,** as before, on a core that also relays and runs the tunnel.
- **A few replicas stay in `CatchingUp` for 12 s or more after their verification,** other ones in each run. Their second stage has begun by then. Sixteen
  threads at +5 leave an applier about 15% of the core, so nodes below 8 cores keep +10. That made it rarer, but one run still had it. Not separated:
  whether such a replica is slow itself, or its upstream node is. Not tried: pausing the second stage, and its relaying, while the node or a downstream one lags.
- With 100 replicas the primary had 295 more connections, and each follower 200. Holder requests are still not relayed.
