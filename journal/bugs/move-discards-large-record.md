# A replica on a slow link never received a large write

**Found by** an independent check of the fix for [the stream tree](57-stream-tree-collapse.md), which caused it.

**How it showed.** With three voters, a replica behind 2 Mbit/s alternated between the followers and began a record of 20 MiB anew each time.

**Cause.** A record in transit looks like growing lag, so the replica was moved. It finished the batch only while no gap exceeded 100 ms,
which any retransmission does. A new stream dropped its first batch at once.

**Fix.** A reply that has begun to arrive is always finished, under the stream's own idle timeout. A new stream begins with an empty batch,
so its first record falls under that rule too.

**Test.** `test_finish_a_large_record_before_moving` in `tests/test_stream_tree.py`.
