# Deleting 80% of the data did not end `OOM`

Found by an independent tester (a model) of writes.

**How it showed.** After a follower had passed its limit, or the disk its reserve, four of every five keys were deleted. Writes still got `OOM`, with payload and with vectors.

**Cause.** While growth was paused, no sparse table was compacted, although only that frees scattered slots. And a follower compared all its memory with its limit, free slots included.

**Fix.** Compaction waits only while a vector file cannot be written; each step already fits the free memory and disk. A node beyond its limit whose live data are within it again may keep its size,
plus 16 MiB, so writes can fill the free slots and no others.

The new test then failed in one of seven runs: the last checkpoint kept 20 MiB of an emptied table's file, too little to start another. Below the reserve, a checkpoint now starts for 4 MiB.

**Cost.** A node that is short of disk uses some of its reserve for the moves, until the next checkpoint.

**Test.** `test_accept_writes_after_scattered_deletes_on_followers_over_their_limit` in `tests/storage/test_memory_limit.py`, and
`test_write_again_after_scattered_deletes_of_payload` in `tests/storage/test_full_disk.py`.
