# Event loops: thread per core, with a balancer

## Problem

A search takes 60 to 100 µs, and clients send one request at a time per connection. At that size the
socket path and any handoff between threads are a visible share of the cost, and so is a core that
idles while another has a queue.

## Options

1. **Work stealing**: one multi-threaded tokio runtime with one epoll instance. It balances by itself,
   but the thread that polls wakes others to run the requests.
2. **Static**: one single-threaded runtime and epoll instance per core. A new connection goes to the
   loop with the fewest, and its searches run inline.
3. **Balanced**: as 2, and every 100 ms a busy connection may move to a lighter loop. A move duplicates
   the descriptor, registers it with the new epoll instance and respawns the task, so TLS state moves
   with it. The request path pays one relaxed add and one relaxed load.

All three are in commit fc6aee5, selected by `EVENT_LOOP_EXPERIMENT`.

Server on 8 cores and `vecgraft bench search --ef 80` on 8 others of a shared AMD EPYC virtual machine;
loopback, 1M × 128, 1.5 s a run, designs alternated, three runs each.

| Load | Work stealing | Static | Balanced |
|---|---|---|---|
| 64 connections, searches/s | 89,800 / 93,600 / 100,300 | 98,300 / 118,000 / 106,200 | 102,600 / 110,600 / 99,300 |
| p99, ms | 1.30 / 1.26 / 1.16 | 0.87 / 0.77 / 0.79 | 0.87 / 0.86 / 0.88 |
| 32 busy connections, after idle ones filled half of the loops, searches/s | 96,200 / 96,200 / 85,200 | 55,100 / 41,900 / 49,800 | 108,600 / 104,900 / 97,900 |
| 20,000 searches/s, p99 from the scheduled time, ms | 0.45 / 0.48 / 0.48 | 0.39 / 0.61 / 0.42 | 0.40 / 0.39 / 0.41 |

- A loop per core alone gains about 13% over work stealing (medians), and a third of the p99.
- It loses half of the machine when connection counts mislead, which pools of idle connections cause.
- The balancer alone gains 2.1× in that case. With even connections its median is 3% lower than
  static, which is within the 20% spread of the runs.

**Choice: balanced.** Busy time alone is a poor weight, because a saturated loop is 100% busy with two
connections or with ten. Capping each connection's weight at 1/16 of the interval makes the rule count
connections once they are busy, and measure time while they are not.

## Where the time goes

`perf` on the saturated server, 95,000 searches/s, so 84 µs of CPU a search:

| Part | Share | µs |
|---|---|---|
| Kernel: TCP, and waking the client | 18.5% | 15.5 |
| RESP, command and query parsing, reply encoding | 2.5% | 2.1 |
| Connection logic, tokio, clock reads | 1.5% | 1.3 |
| Allocator | 0.03% | |
| The search itself | 77% | 65 |

There are 2.15 system calls a search: one `recvfrom`, one `sendto` and 0.15 `epoll_wait`. No read ends
in `EAGAIN`, because tokio's `poll_read` takes a short read as proof that the socket is empty;
`try_read` does not.

io_uring was not built. It would batch system call entries, but those are 0.2% of the samples. The rest
of the kernel's share is TCP work that it does too, and on loopback that includes the client's receive
path. A third of the share is one unlock, which we take to be the interrupt that wakes the client.

## A wrong guess

The first 64-connection runs had a p99 of 4.6 ms for both per-core designs and 1.9 ms for work
stealing, which looked like the known tail cost of static queues. It was the calibration thread, which
runs for a few seconds after a start. At nice 10 it still gets whole 4 ms scheduler slices, and every
connection of the displaced loop waits. Once it was idle the p99 was 0.95 ms. Calibration now yields
every 150 µs. The lesson holds for any background thread: a low priority limits its share of a core,
not the length of a stall.

## Overload

A connection's next request stays in its socket until the previous one is answered, so the server has
no search queue of its own, and sheds nothing. Offered 200,000 searches/s against the closed-loop peak
of the same run:

| Connections | Goodput, share of peak | Growth of resident memory |
|---|---|---|
| 64 | 96% / 92% / 94% | 0 MB |
| 1,024 | 100% / 94% / 93% | 1 to 5 MB |

Latency from the scheduled time then grows without bound, in the client. Connections from other nodes
are accepted on the control thread and served by the node's own threads, so they never wait in a busy
loop.

### Writes and replication beside saturated loops

256 connections kept one node's loops full while 3,000 writes/s went to a lone primary on 8 cores with
a replica on 4. We tried running the loops at nice 5 (also in fc6aee5), three runs each:

| Saturated node | Measure | Nice 0 | Nice 5 |
|---|---|---|---|
| Replica | Its lag p99, ms | 0 / 2 / 0 | 0 / 0 / 0 |
| Primary | Write p50, ms | 125 / 111 / 95 | 54 / 95 / 70 |
| Primary | Write p99, ms | 219 / 171 / 154 | 98 / 174 / 110 |
| Primary | Searches/s | 50,300 / 57,300 / 50,400 | 50,000 / 51,500 / 49,700 |

Writes kept their rate within 3% and the replica kept up in every run, so nothing starves. A saturated
primary does raise write latency from about 5 ms to about 100 ms, probably because each parallel step
of planning waits for a scheduler slice. Nice 5 removes about a third of that, not enough to change the
advice to search on replicas, and it would make searches lose to sync traffic and to every other
process on the machine. The loops stay at nice 0.

### Pipelines

A connection with more requests buffered yields after 500 µs. On one loop, beside a client that
pipelined 1,000 searches at a time (57 ms of work), `PING` had a median of 0.52 ms, against 0.41 ms
beside an unpipelined client. This is one run on a noisy machine; the p99 was 3 to 4 ms in both.

### Work that blocked a loop or the control thread

Reading the code for work that is not bounded by the size of its request gave these. One run each,
and three for the last:

| Cause | Before | Change | After |
|---|---|---|---|
| A query uses a 1 MiB parameter 10,000 times as a number | 12 s | Each use counts toward 64 MiB | Refused in 0.06 s |
| The same, 1,000 times as a tag | 1 GB | The same | Refused |
| `CONFIG GET` compiles each pattern for each of eight names | 1.6 s for a request of 400 KB | At most 64 patterns, each compiled once | At most 0.13 s |
| A node's status takes the store's lock, which a redo holds almost without a break. The control thread reads it every 50 ms, and also accepts connections. | Slowest `/ready` 213 to 274 ms, at 400,000 vectors on two cores | The status leaves out the store during a redo | 14 ms |

Caching each parameter's parsed value would have kept such queries valid, but the store copies tags
and phrases too, and no real query comes near the limit.
