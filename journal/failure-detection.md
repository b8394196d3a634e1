# Leaving a dead or a gray primary early

## Problem

A failover took 1.1 s even when the kernel had already reset the primary's connections. And Raft sees no
fault in a primary whose disk is slow, frozen or full: its heartbeats go on. Such a primary kept leading at
100 writes/s, for 13 s, or for good.

## A primary whose process has ended

| Option | Verdict |
|---|---|
| Shorter election timeouts | Not built. TCP retransmits after 200 ms and again after 400, so 1% loss would cause elections. |
| Elect when a connection from the leader closes | Not built. Raft replaces its connections at each membership change, and a proxy can reset one. |
| **A closed connection, then 100 ms without a heartbeat, then a probe that is refused or finds another session** | Chosen. Overload and loss produce only silence, so they never satisfy it. |

openraft refuses votes during the leader's lease and has no call to end one. A leadership transfer to another
node does just that, so each follower sends itself one, on its own evidence. A pre-vote then needs a majority
that has each seen the evidence. The followers stand in turns of 25 ms. After a false alarm the lease stays off
for the rest of that term, so that follower's timeout is 0.4 to 0.6 s; alone, it still cannot start an election.

A probe that only found the node no longer elected was first meant to count too. That is also the state in the
middle of a planned handover, where a second candidate would disturb the successor.

The kernel closes a process's sockets after it has freed its memory. For a process of hundreds of gigabytes that
should add to the gap, up to the normal timeout; this was not measured.

## A primary with a bad disk

| Option | Verdict |
|---|---|
| A limit on the fsync time | Not built. No limit fits all disks, and if all are slow, a handover gains nothing. |
| Each voter reports its fsync time, and the best leads | Not built. With three voters the successor also needs the third one to be fast, and the network counts too. |
| **The leader asks whether the others alone would have committed by now** | Chosen. It is exactly what a handover gains, and needs no new measurement on the followers. |

Every 50 ms the leader adds a tick to a score if a write quorum of other voters has fsynced an entry that it
still lacks 10 ms later, and subtracts one if writes flow without that. At 1.5 s it hands over. So its disk
must at least double the commit time, and a single stall of a second changes nothing. A full disk feeds the
same score, if such a quorum is not short of space. The old primary then goes on as a follower until its log
fails, so the cluster trades one copy for accepting writes.

Leading can itself be what slows a disk, and the role would then circle every two seconds. A voter that left
for slowness is not chosen for that reason for 30 s, doubling up to an hour. In the simulation, where the slowness
follows the role, that allows 2 handovers in the first 25 s and at most 6 in the next 150 s. A frozen or full
disk ignores this.

## Results

`scripts/measure_write_gaps.py`: three voters on 8 cores of a shared machine, one client, no data. The disk
faults come from `tests/failover/slow_disk.c`.

| Fault of the primary | Until a normal write |
|---|---|
| `SIGKILL` | 122, 148, 151 ms |
| `SIGSTOP` | 1,085, 1,198 ms |
| Each fsync takes 400 ms | 1,654, 1,661 ms |
| Each fsync takes 50 ms | 3,646 ms: the score rises in only four samples of five |
| No fsync ends | 2,070, 2,090 ms, of which 500 ms wait for the write in flight |

This kernel has no netem. In the simulation, 30 minutes with 1% of the messages retransmitted and a pause of up to
250 ms every 0.6 s had no election. The test keeps 4 minutes of that.

## On separate machines

4994266, three two-core voters with 50,000 × 128, timed by `scripts/measure_write_gaps.py` beside `bench write`:

| Fault of the primary | Other writes/s | Write gap, ms | Target |
|---|---|---|---|
| Killed | 0 | 158, 166, 166, 197, 198 | 300 |
| Killed | 1,500 | 281, 217, **326** | 300 |
| Paused | 0; 1,500 | 1,212, 1,213, 1,338; 1,332, 1,077, 1,133 | 1,500 |
| Its disk does 20 IOPS | 500 | 2,038, 1,905, 2,074 | 3,000 |
| Its disk is full | 1,500 | 1,562, 1,550; 597 without a handover | 3,000 |

The loaded run also had gaps of 100 to 769 ms between the faults, which are unexplained. A frozen disk was not tried there.

Two runs of `bench record` on such machines had 38 faults each, with four power losses of all voters, a router, a disk-mode voter,
a remote replica and one in its first stage. Neither found a violation. In the run at 768 dimensions the final audit could not connect,
probably because the client's link was saturated, so only the run at 128 dimensions checked every key at the end.
