# After a burst of writes, the second stage stops yielding to the stream

Found by an independent tester (a model), whose part was the fixes of the sync. **Open.**

**How it showed.** After one burst worth 4.8 s of the link, a replica in its second stage was not ready for 20 to 26 s, against 1 s without the fetch.

**Cause.** `must_yield` stops yielding if the lag does not fall. It judges by the age of the oldest missing write, which rises while a burst drains.

**Fix.** None yet. The bytes that the replica lacks would fall.

**Test.** None.
