# Making a sync yield to commits and searches

## Problem

The first version opened one connection per core. On a 10 Gbit/s link (5M × 128, 15,000 writes/s)
the donor's search p99 went from 1.2 to 9.6 ms and its write p99 from 21 to 183 ms. The link's queue
held 10 ms, and the slowest write took 210 ms, about one retransmission timeout: sixteen congestion
windows filled the queue and overflowed it.

All runs below are single runs on a machine that others were loading, so p50 is the steadier figure.

## Options on the link

2 Gbit/s, one first-in-first-out queue, 1M × 128, 1,000 writes/s. The search p50 without a sync is
0.4 ms. The switches are in commit 194461c.

| Connections | Receive buffer | Time / raw copy | Search p50 | Search p99 |
|---|---|---|---|---|
| 16 | Automatic | 1.11 | 6.7 ms | 27.5 ms |
| 4 | Automatic | 1.11 | 2.0 ms | 5.4 ms |
| 2 | Automatic | 1.32 | 1.2 ms | 6.5 ms |
| 1 | Automatic | 1.55 | 0.5 ms | 4.2 ms |
| 16 | 18 KiB | 1.17 | 2.4 ms | 12.5 ms |
| 4 | 18 KiB | 1.22 | 0.8 ms | 6.4 ms |
| 4 | 36 KiB | 1.30 | 1.1 ms | 7.3 ms |

I expected small receive windows to be free. They are not: the bytes in flight are also what carries
the transfer across a scheduling delay. On a donor short of CPU, at 10 Gbit/s, a fixed 4 connections
took 2.48 times the raw copy and 6 with 64 KiB buffers 2.58, against 1.54 for 16 connections.

**Chosen: a connection count that follows demand**, 2 plus twice the number of connections that are
loading a chunk or waiting for the donor to copy one, and at least 4. It stays at 4 on a slow link
and grows on a fast link or a starved donor. At 2 Gbit/s, 4 connections in place of 16 cut the
search p99 by a factor of 5 at no cost in time.

**Chosen: `SO_PRIORITY` bulk on chunk connections.** Where the donor's own interface is the limit,
the default queue discipline then sends everything else first. Alternating runs at 1 Gbit/s, 1M,
5,000 writes/s:

| Queue in front of the link | Search p50, before / during | Search p99, before / during | Time / raw copy |
|---|---|---|---|
| First in, first out | 0.3 / 4.6, 0.3 / 4.5 ms | 4.1 / 20.8, 4.2 / 16.6 ms | 1.31, 1.23 |
| `pfifo_fast` | 0.3 / 0.3, 0.3 / 0.3 ms | 3.0 / 3.5, 2.9 / 3.3 ms | 1.21, 1.20 |

## Pacing by delay

Socket priority does nothing for a queue in a switch or a hypervisor: behind one FIFO queue the search
p99 was still 4.1 times normal. The cure has to keep that queue empty, as LEDBAT (RFC 6817) does. Its
signal is free: `TCP_INFO` gives each connection's mean and least round trip.

Runs below have 3M × 128, 3,000 writes/s and one replica on 8 cores. "Loaded" means that other work
shared those cores.

| Design | Link | Time / raw copy | Search p50, before / during | Search p99, before / during |
|---|---|---|---|---|
| No pacing, loaded | 4 Gbit/s | 1.10 | 0.59 / 2.17 ms | 3.2 / 7.1 ms |
| Sleeps between writes (c389502), loaded more heavily | 4 Gbit/s | 1.73 | 0.98 / 1.21 ms | 6.9 / 11.2 ms |
| `SO_MAX_PACING_RATE` (843fe8b), loaded | 4 Gbit/s | 1.14 | 0.52 / 0.61 ms | 2.6 / 4.1 ms |
| The same, and one stalled period sets the rate, loaded | 2 Gbit/s | 1.71 | 0.74 / 0.69 ms | 9.5 / 15.6 ms |
| No pacing | 2 Gbit/s | 1.15, links unpacked | 0.43 / 2.37 ms | 1.7 / 5.3 ms |
| **Final** | 2 Gbit/s | 1.05 | 0.34 / 0.34 ms | 1.0 / 1.5 ms |
| No pacing | 6 Gbit/s | 1.17 | 0.41 / 0.98 ms | 1.1 / 4.8 ms |
| **Final** | 6 Gbit/s | 1.07 | 0.43 / 0.44 ms | 1.1 / 2.1 ms |

At 5M, 2 Gbit/s and 15,000 writes/s the search p99 is still 1.8 and 2.1 times normal, and the write
p99 2.4 and 2.0 times. After the sync, with the replica streaming, they are 1.1 to 3.0 times, so part
of that is the stream and not the chunks.

**User space lost.** A token bucket needs a wake-up for every 150 µs of data, by a low-priority
thread, and a spike is when donors have no idle core. Its trace showed throughput 20 to 40% below its
own limit. The kernel paces from the socket buffer, which rides out a scheduling delay.

Kernel pacing is per socket, so the limit is divided among the connections, and an idle one wastes
its share. Hence the second pending request on each connection, which also removed the idle time
between chunks.

**Jitter did look like a queue**, as feared. A receiver that waits for a core acknowledges late, and
the first version took the throughput of such a period, 184 of 2,000 Mbit/s, as its rate. A saturated
link differs from a stalled host in that its throughput is steady and near the best seen, so a delay
now counts only then. If the rate still falls to 80% of the best, pacing stops for a second.

**It does not work for several receivers.** Eight relaying replicas at 500 Mbit/s keep queues on their
own links, so every round trip of the origin stays 2 to 3 ms too long whatever it sends. Pacing then
backed off and restarted in a cycle: the time went from 1.24 to 1.48 times the raw copy, and the p99
stayed at 16 ms. Pacing the relays too gave 1.50. So at first a donor paced only while it sent to
one host. I thought that a signal for the donor's own queue would need a probe to a host that is not
syncing. The next section shows that it does not.

## Pacing for many receivers

With eight replicas the donor's search p99 was 21 to 42 ms and its write p99 230 to 290 ms, one
retransmission timeout. Unless stated, the runs below are single runs with 8 replicas, 1M × 128,
1 Gbit/s and 4,000 to 5,000 writes/s, while other jobs loaded the host. Their data directory held 10%
of dead slots, which the raw copy does not count, so the ratios are that much too high.

**The signal.** `TCP_INFO` gives a moving average, and the least of eight averages was 1 to 5 ms. Single
round trips on a connection of their own, 2,000 a second over all receivers, had a minimum of 60 to
150 µs in nearly every 20 ms, and of 1 to 9 ms while the donor's link was full. Some receiver's path
is nearly always empty. I rejected two other signals without building them. The send queue of the
donor's own interface misses a queue in a hypervisor, and socket priority already covers it. The round
trip to clients includes their delayed acknowledgements.

**The signal alone was not enough.** With a fixed limit of 110 MB/s the origin sent 80 to 97 MB/s, in
surges. All members finish a chunk together, and then each pulls seven chunks at line rate. That fills
every member's link, stalls the origin's connections, and delays every probe.

| Relays | Origin's control | Time / raw copy | Least mean round trip | Note |
|---|---|---|---|---|
| Unpaced | Fixed rate | 1.74 | 1 to 4 ms | Replicas short of CPU |
| Unpaced | Fixed rate, Reno in place of BBR | 1.72 | 2 to 4 ms | The same |
| Fixed at 1.4 shares | Fixed rate | 1.54 | 0.2 to 1.5 ms | The same |
| Unpaced | By probes | 1.63 | 1 to 9 ms | False queues took the rate from 105 to 68 MB/s |
| Fixed at 1.45 shares | By probes | 1.32 | 0.1 to 1.6 ms | |
| **At 1.4 times the share that the probes announce** | By probes | 1.23 | 0.2 to 0.9 ms | Search p50 0.37 ms before, 0.43 ms during |

The earlier attempt gave relays a delay controller of their own. A relay needs none: it has to pass on
what it gets, at the rate at which it gets it, and the donor knows that rate.

**The controller** was rewritten, because an unpaced start with many connections overflows the queue
before the first measurement. It now starts at 32 MB/s and adds 10% every 5 ms, which costs 0.15 s at
10 Gbit/s. Each of these rules follows a failure:

| Failure | Rule |
|---|---|
| One delayed period counted as a queue. Bursts and scheduling produced such periods all the time, and the limit was off for most of the run. | Three consecutive periods, a growing delay and a busy link |
| While the replicas waited for page faults, the limit rose to 194 MB/s on a link of 125 | Slow growth unless some connection uses its share |
| On a busy host at 10 Gbit/s, noise of 0.2 to 0.7 ms crossed the fixed threshold of 0.3 ms | The threshold rises with the noise, and probes go in pairs |
| With the mean delay as that noise, the donor's own queue raised the threshold, and a queue of 1 to 2 ms stood for 3 s | The noise is the mean change between periods, and a queue brings the limit down to the best throughput |
| 32 connections at 1.3 MB/s each still sent 64 KiB at once, and the queue of a 400 Mbit/s link holds ten such bursts | Slow connections write 16 KiB with `MSG_EOR` |
| After repeated false queues the limit was suspended for a second, which overflowed the queue: stalls of 215 ms | The threshold doubles instead. The suspending design is in b3a6688. |

**How often to touch the limit** is a trade between time-to-serve and the donor's p99.

| Return to the last queue's rate | 20M at 10 Gbit/s, time / raw copy | Simulated p99 of the queue |
|---|---|---|
| 5 s | Not run: the simulation used only 90% of a link whose rate had risen | |
| 1.5 s, and a queue resets the limit to the best throughput (91f329b) | 1.20, 1.16 | Under 0.5 ms |
| **0.3 s, and to 1.06 times that throughput** | 1.11 | Under 0.7 ms |

Connections never use quite all of their shares, so a limit equal to the best throughput left the link
idle for 10% of the time. The run of 1.11 had a least decrease of 2%; it is now 2.5%.

On separate machines whose tunnels add milliseconds of jitter, 91f329b took 16 replicas at 400 Mbit/s
1.9 to 2.3 times the raw copy, against 1.6 to 1.7 unpaced. The threshold could not rise above 2 ms. It now
reaches 6 ms, which takes a simulation of such a link from 90 to 99.7% of its rate.

**What is left of the donor's p99 is mostly not the link.** With 8 replicas of 5M at 2 Gbit/s, the least
mean round trip stayed at 0.2 to 0.7 ms, yet the search p99 went from 1.0 to 5.2 ms and the write p99
from 6.6 to 50 ms. After the sync, with no chunk on the link, they were 6.9 and 49 ms. The voter had
cores of its own, so I suspect the shared host (hardware threads, memory bandwidth) and the benchmark's
client. I did not separate those. A second run gave 1.3, 3.0 and 1.7 ms for searches.

**Part of the miss was the benchmark.** It forked each replica from a process that held gigabytes of
warm memory. That stopped its own clients for 15 to 35 ms a replica, which counted as the donor's
latency, and spread the start of 32 replicas over 1.1 s. It now forks before the baseline.

## Options on the CPU

A replica that syncs on its primary's cores raised the write latency to seconds. Two loopback syncs
for each priority of the transfer threads on both sides, 3M × 128, 5,000 writes/s, 8 cores:

| Priority | Time-to-serve | Write p50 | Write p99 |
|---|---|---|---|
| Before the sync | | 3 to 5 ms | 8 to 38 ms |
| Normal | 0.7, 1.3 s | 57, 52 ms | 175, 147 ms |
| **Niceness 10** | 1.0, 1.2 s | 18, 18 ms | 39, 42 ms |
| `SCHED_IDLE` | 1.4, 2.4 s | 10, 10 ms | 23, 44 ms |

The following come from reasoning, and were not compared by measurement.

- Serving threads run 10 niceness steps below the process. `SCHED_IDLE` would get 0.3% of a
  saturated core, and a traffic spike is exactly when donors are saturated.
- Documents are copied under the publish lock, so that part runs on threads of normal priority,
  16 KiB per acquisition. A low-priority thread preempted inside the lock would stall every write.
- Exporting threads use `try_read` and sleep. A queued reader is handed the lock while it is asleep,
  which causes the same inversion.
