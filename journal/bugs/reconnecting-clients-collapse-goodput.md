# Clients that reconnect after a timeout got few answers

**Found by** an independent tester (a model).

**How it showed.** 5,000 clients with a timeout of 250 ms got 0.3 to 0.4 of the capacity of one core.

**Cause.** They reconnected faster than the event loop opened connections, so each timed out in its queue. That ended only when `--max-clients` turned thousands away, and began again
whenever the node stopped refusing, every 2 s. Refusals also took four fifths of the loop: a poll of 1,024 events took 40 ms, and searches get at most 10 ms between two.

**Fix.** A loop that is 50 ms behind opens the newest connections first, 64 for each poll, and closes those that were reset meanwhile. A poll takes 256 events.
A severe overload in which clients leave is checked after 2, 4 and then every 8 s.

| Tried | Result on a busy core |
|---|---|
| Only the longer interval | 0.94 or 0.41, by chance: about 2,000 clients were turned away for good |
| The newest first, with 1,024 events | No client is turned away, and 0.25 to 0.33 |
| 192 events, and 256 connections for each poll | 0.05: the requests of new connections filled the polls |
| 176 events | 0.19: refusals became too slow, and clients timed out again |
| **256 events** | 0.29 to 0.65, and 0.09 at a load average of 470. With link-time optimization on a quieter machine, 0.46, 0.62 and 0.67. |

At 3ee7de8d the script passes three times on a quiet machine, with 0.60 to 0.67. On a quarter of a core it gave 0.28.

**What remains.** These clients offer seven times the capacity or more. A refusal takes 30 to 45 µs, half of it in the kernel, and 11,000 each second are needed to reply within their timeout. So a third to a half of the core is lost.

**Cost.** Closed-loop clients that follow such an overload can be refused for 8 s instead of 2. The request of a connection that is reset during such a wait is not executed.

**Tests.** `open_connections_in_order_unless_they_wait_and_then_the_newest_first` and `stop_refusing_less_often_only_while_an_overload_is_severe_and_clients_leave`.
