# Bug 29: a closed connection's write overwrote a later one

Found by an independent check: clients and connectors.

**How it showed.** A client timed out on a search that waited for an index, closed its connection and wrote again. The first pipeline's write ran 1.5 s later and replaced the acknowledged value.

**Cause.** Only `WAIT` looked at the socket while it waited.

**Fix.** `Channel::admit_write` runs before each write. After a wait for an index, a holder or a position it fails if the input has ended. TCP does not tell a closed socket from a half-closed one until data are sent, so after any other long wait it sent the replies so far and gave a closed socket 100 ms to answer with a reset. [A check for conflicts](timed-out-write-overwrites.md) has replaced that.

An independent check of the fix hid the close behind 12 MB of unread requests. The faster reading ahead of [bug 27](27-pipeline-deadlock.md) now reaches it.

**Cost.** A half-closed connection loses the writes that follow such a wait, with their replies.

**Test.** `test_start_no_write_of_client_that_left_while_index_was_loading` and `test_start_no_write_of_client_that_left_before_position_was_reached` in `tests/server/test_pipeline_safety.py`.
