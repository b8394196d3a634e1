# Reserving the keys of routed writes

**Problem.** The primary submits a routed write once the router has seen its client wait. While that confirmation travels, the client can time out and write the key
on another path. Asking again after each conflict starves a hot key, and accepting the second confirmation [lost writes](bugs/routed-write-overwrites-later-one.md).

| Option | Verdict |
|---|---|
| Ask again without a bound | Exact, and starves. Not built. |
| Reserve the keys only after a conflict | Not built. A hot key would take three rounds, and there would be two rules. Two routers would still invalidate each other's confirmations. |
| **Reserve the keys of every held write** | Writes of one key take effect in the order of their arrival at the primary. No message changes, so routers of 0.4.0 gain it too. |

Each link has one reservation, for all keys of its round. A write waits only for reservations that began before it arrived, so no wait is circular and none starves.
A direct pipeline arrives in reads of 16 KiB or more, and waits once for each.

A stalled router must not block a key. So a waiting write removes an unconfirmed reservation after two round trips and 10 ms, and the primary then asks that router again.
The router doubles this time after each such round, and the primary caps it at 3 s. No timeout decides safety.

A confirmed reservation does not expire. That also ended [the starvation under a bulk load](bugs/bulk-load-starves-routed-writes.md), where confirmations expired while the write queue was full.
A confirmation is now ignored only if it is over 3 s late, when its router may have given up.

## Cost

`HINCRBY` on a lone primary, in three alternating runs of each build. The shared machine had a load average of 250 to 400 on 32 cores, so only large differences mean anything.

| Case | 0.4.0 | With reservations |
|---|---|---|
| 50 clients of one router, random keys, writes/s | 1,305, 1,775, 2,379 | 1,601, 1,972, 2,830 |
| 16 clients each on the primary and two routers, one key: direct writes/s | 876, 1,261, 1,111 | 1,007, 981, 778 |
| The same: writes/s of the first router | 721, 806, 760 | 711, 726, 597 |
| One direct client, on a key that eight clients write through a router with a round trip of 20 ms: median in ms | 6.1, 8.7, 9.0 | 23.3, 24.8, 5.2 |
| The same client on another key | 3.1, 7.3, 3.5 | 4.1, 6.9, 4.2 |

So a write of a contended key costs up to one round trip of the farthest router that writes it. A whole round of another router waits with it, because a link keeps the order of its writes. An independent tester (a model) shared one counter with a router 100 ms away: a near router's unrelated writes then took 41 to 56 ms, and 10 to 11 ms in 0.4.0.

## The simulation

`crates/forwarding/src/writes/cluster_simulation` runs two routers, three nodes and six clients on the product's view, queue, reservations and positions. The tasks that
drive those are modelled. It was written after the fixes, so each fault was put back to see whether it is found:

| Fault | First failing seed |
|---|---|
| A confirmation holds although a later write has removed its reservation | 2 |
| A link does not wait for earlier reservations | 10 |
| The relay leaves a primary only for a reachable successor | 0 |
| The view keeps the first of two diverged histories | 0 |
| A write clears its connection's abandoned position | 0 |
| A stopping primary closes its links at once | 0 |

Without them, each of the four scenarios passes 5,000 seeds (`VECGRAFT_SEED_COUNT`). The tests run 100.
