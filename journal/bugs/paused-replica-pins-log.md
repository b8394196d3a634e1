# A paused replica kept its upstream node from purging the log

**Found by** an independent check that checked histories of requests.

**How it showed.** With `--log-retention 16mb` and one paused replica, the primary held 572 MiB of log 30 s after `SAVE`.

**Cause.** A paused process still acknowledges TCP probes, so its connections last. The stream's sender held its lease while it waited
to send, and an origin held a swarm's lease until the join connection closed.

**Fix.** The stream's socket has a `TCP_USER_TIMEOUT` of 15 s, which ends it once the receiver has accepted no byte for that long. A
member sends a heartbeat each second, and its origin drops it after 15 s without one.

**Cost.** A replica that is paused for longer, while more than the retained log is written, syncs again.

**Test.** `tests/test_paused_replica.py`.
