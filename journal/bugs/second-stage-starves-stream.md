# The second stage took the link from the stream

Found by an independent tester (a model) of the sync.

**How it showed.** A new replica had a link of 40 Mbit/s, and the stream needed 19. While it fetched 160 MB of payload, it lagged by over 5 s and failed `/ready`.

**Cause.** TCP shares a link by connections, and the fetch has at least four beside the stream's one. The low socket priority acts only in the sender's queue.

**Fix.** While the node's log lags by over 500 ms, the second stage requests no chunk. The largest lag was then 0.9 s. The lag can have another cause, such as a slow upstream node, and the node must still get its vectors.
So if it has not fallen between two reviews, 3 s apart, the fetch runs for 12 s. Without a primary it never yields.

**Cost.** The second stage gets only what the stream leaves. Under a lag with another cause it runs for two thirds of the time.

**Tests.** `request_no_vectors_until_the_stream_has_caught_up` in `crates/transfer/tests/transfer/second_stage.rs`, and `yield_only_while_that_lowers_the_lag` in `crates/transfer/src/planning/stream_priority.rs`.
