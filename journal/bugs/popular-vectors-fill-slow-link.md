# Popular vectors fill a slow link

Found by an independent tester (a model), whose part was syncs and overload.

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

**The rate.** With that bound alone, the replica still answered 129 searches/s behind that link. A bound that shrinks with slow replies would also shrink for a saturated
disk, where the vectors should be fetched. But a disk delays the first byte of a reply, and only a link delays the last one after the first. So after each large reply, no popular
vector is requested for nine times that delay, less what 100 MB/s would take. Popular vectors thus take about a tenth of a slow link.

With 40,000 × 768 behind 100 Mbit/s and 16 connections, the first 4 s had 415 searches/s before and 3,750 after, in one run each on a busy machine. The former build then sped up, because it had fetched most of that small index.

**Cost.** A replica of a holder with a saturated disk collects its popular vectors more slowly.

**Tests.** `limit_the_bytes_in_flight_until_permits_are_dropped` and `take_a_tenth_of_a_slow_link_and_all_of_a_slow_disk_or_a_fast_link` in `crates/holder`.
