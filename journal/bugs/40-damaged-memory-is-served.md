# The only voter served data that it knew to be damaged

**Found by** an earlier review.

**How it showed.** After a memory check had found a flipped bit, a lone primary kept answering, and only
asked for a restart in `detail`.

**Cause.** A dropped store could come back only from another node, or at a start.

**Fix.** The only voter drops a verified store that turns out damaged, and loads its checkpoint and log
again. That covers a damaged vector on disk too, which used to need a restart. It first takes back the
permission to purge, because the whole log may have to replace the checkpoint. A store that fails
before its verification is not reloaded, so there is no loop.

The existing test asserted that the node kept serving. Its replacement has the same fault and asserts
right answers without a restart.

**Cost.** Reads and writes get `LOADING` for the load time. If a checkpoint has stored the flipped bit and
the log was purged, the node stays at `LOADING`, as it would after a restart.

**Tests.** `test_reload_the_only_copy_from_its_files` in `tests/test_damaged_donor.py`, and
`test_repair_a_lone_primary_that_finds_a_damaged_vector_while_it_serves` in `tests/storage/test_only_copy.py`.
