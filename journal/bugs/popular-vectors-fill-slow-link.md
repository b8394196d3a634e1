# Popular vectors fill a slow link

Found by an independent tester (a model), whose part was syncs and overload. Partly fixed: the delay is bounded, but the rate is not restored.

**How it showed.** At 768 dimensions and 100 Mbit/s, a new replica of a holder in disk mode answered 81 searches/s instead of 1,136. With 10%
exact searches the p99 was 18 to 24 s.

**Cause.** Since [the replica keeps popular vectors](disk-replicas-add-no-capacity.md), every search and scan fetched them, with no bound on
the bytes in flight.

**Fix.** At most 512 KiB of popular vectors are in flight. The holder computes the distances of the others.

| Bound; one run each, on a shared machine | Slow link, 10% exact: searches/s; p99 | Slow disks: searches/s with two new replicas, to those of one node |
|---|---|---|
| None | 58; 23.1 s | 2.13 to 2.66 (earlier runs) |
| 1 MiB | 157; 2.2 s | 2.25 |
| **512 KiB** | **114; 0.9 s** | **2.26** |
| 256 KiB | 262; 0.5 s | 1.66 |

**Still open.** Without exact searches the replica answers 129 searches/s behind that link. The bound does not follow the link's rate,
and concurrent searches can fetch the same vector. A bound that shrinks with slow replies was not built: a saturated disk also makes replies slow,
and there the vectors should be fetched. The replica needs a signal that distinguishes the two.

**Cost.** A replica of a holder with a saturated disk collects its popular vectors more slowly.

**Test.** `limit_the_bytes_in_flight_until_permits_are_dropped` in `crates/holder/src/recent_requests.rs`.
