# After a burst of writes, the second stage stops yielding to the stream

Found by an independent tester (a model), whose part was the fixes of the sync.

**How it showed.** After one burst worth 4.8 s of the link, a replica in its second stage was not ready for 20 to 26 s, against 1 s without the fetch.

**Cause.** `must_yield` stops yielding if the lag does not fall. It judges by the age of the oldest missing write, which rises while a burst drains.

**Fix.** It also keeps yielding while a message of the stream is in transit for three quarters of the time, which shows that the stream fills the link.
The entries that the replica lacks would not do: they rise too while a burst of few large ones arrives. Its missing bytes are known to no node.

**Cost.** A replica whose link cannot carry the stream at all fetches no vectors. It is not ready either way.

**Test.** `yield_while_a_burst_fills_the_link_although_the_lag_rises` in `crates/transfer/src/planning/stream_priority.rs`.
