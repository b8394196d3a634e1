# Clients that sent one long pipeline each were refused

**Found by** an independent tester (a model) of the clients. 0.4.0 has it too.

**How it showed.** Four redis-py workers each sent one pipeline of 10,000 searches over 1 Gbit/s. 40 to 80% got `TIMEOUT`, directly and through a router.

**Cause.** An upload of over 0.5 s looked like a growing backlog, and each search then aged behind the end of its own pipeline.

**Fix.** A client that uploads sends as fast as it may, so its input almost never pauses between two requests. The rest of an upload counts neither as backlog nor as later arrivals.

| Rejected | Why |
|---|---|
| A rate of bytes or searches for each connection | 32 uploads on one link are as slow as one busy multiplexed connection |
| Most pauses lie inside requests (3ee7de8d) | So do those of an open loop whose requests take three packets. A second tester's overload then went undetected, with a p99 of 6 to 28 s. |
| Leaving out several of the longest pipelines | Eight multiplexed connections can overload a node |

**What remains.** By reading, a slow upload over TLS whose records end with requests, as those of redis-py can, is not recognized. Open-loop clients that saturate their link look like uploads.

**Tests.** `test_answer_pipelines_whose_upload_is_slow`, and those in `admission/upload.rs`. The tester's script passes directly, through a router and on loopback.
