# Bug 27: a pipeline that was sent before any read deadlocked or timed out

Found by an independent check: clients and connectors.

**How it showed.** 8,000 searches with 250 MB of replies never completed. 150,000 pairs of a write and a read blocked the sender for over 5 s. redis-py resent both, so writes applied up to 11 times.

**Cause.** The node read no input while it had 64 MiB of unread replies, or while it waited for a commit.

**Fix.** Every wait reads ahead into a queue of chunks that is charged to the client budget (`connection/read_ahead.rs`): at 2 MiB/s or more while the budget is not low, which wakes a blocked sender within a second, and without a limit on the rate once the client has taken no replies for 1 s. A closing connection discards input while it sends, so the reason for an eviction arrives.

Reading everything at once was rejected on paper: a bulk loader that reads while it sends would be read at the speed of the link, and evicted. Appending to the parser's buffer was rejected because `BytesMut::reserve` copies the whole backlog while a queued command refers to it.

At first a pipeline beyond `--max-client-memory` was disconnected with the reason, and redis-py resent it. Now an evicted connection that has written drops its unexecuted requests, keeps only their number, and answers each with `OOM` before it closes (`connection/eviction.rs`, `tests/server/test_oversized_pipelines.py`). The condition is any earlier write on the connection, not one in the current burst: redis-py sends the small requests before a large one separately, which can end the burst. A check of that found two gaps, both closed. A write in flight got the connection evicted a second time, although a close cannot free it. And the errors ended after 3 s, before a pipeline on a 100 Mbit/s link had arrived; now only a pause ends them, or 60 s.

Such a connection was still cut off if other clients made its replies the largest charge. Now its replies are evicted last, and a large reply that finds no room [becomes `OOM`](large-replies-kill-full-node.md#the-kinds-together) (`tests/server/test_owed_replies.py`). What remains: hundreds of pipelines, whose unread replies of under 256 KiB each together exceed the budget.

An independent check of the fix showed that 2 MiB/s is too slow for `redis.asyncio`, whose 5 s timeout covers sending the whole pipeline: 32 MB applied 11 times. A connection that has begun to write now reads at any rate while under 3/8 of the budget is used (`test_read_whole_pipeline_that_has_begun_to_write`). A larger pipeline that executes slowly can still time out.

No sound fix for that was found. The node cannot tell it from a bulk loader that reads while it sends: small replies fit the client's socket buffer either way. Reading on at full speed would therefore keep the budget full during every bulk load, and the next large request of another client would evict the loader. Reading on only while the connection executes nothing would pass the test, but not help a pipeline that executes slowly.

**Cost.** A client that streams writes faster than they execute fills 3/8 of the client budget, or half if they execute at under 2 MiB/s.

**Test.** `test_read_pipeline_whose_unread_replies_exceed_the_output_limit`, `test_read_requests_while_an_earlier_one_waits` and `test_name_the_limit_for_pipeline_that_exceeds_the_client_budget` in `tests/server/test_pipeline_safety.py`.
