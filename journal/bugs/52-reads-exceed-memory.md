# Bug 52: reads got a node killed

Found by an independent check: stress and guards.

**How it showed.** In a 1 GiB cgroup, each of these ended the process: the last page of a sort by a long text, 8 MiB of words searched in 12 fields, 100 unread replies of 20 MB, and 40,000 `FT._LIST` in one transaction.

**Cause.** Only the field values of a reply were charged, and only while the reply was built. Finished replies that waited for their event loop were charged nowhere.

**Fix.** The budget of replies in progress now also covers sort keys, compiled text terms and index replies, and a reply from the pool stays charged until it is encoded.

That alone did not save the node with unread replies: with a budget of 128 MiB the process still grew by 466 MiB. The allocator keeps freed memory for a second, and buffers that double leave as much garbage as they hold. Reserving the extrapolated size of a large page, and of its encoding, gave 377 MiB. Charging the encoded copy with the reply gave 290 to 370 MiB, so about one budget of freed memory is still uncounted. In the 1 GiB cgroup the node then survived with three seeds, but its margin is small.

**Cost.** A sorted page whose preceding sort keys exceed `--max-client-memory` gets `OOM`, even on a machine with room; that flag raises the limit.

**Test.** `tests/server/test_read_memory.py`. The charge of a waiting reply depends on thread timing, and only a run in a cgroup shows it.
