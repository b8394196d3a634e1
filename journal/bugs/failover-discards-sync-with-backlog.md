# A failover made a replica with a backlog repeat its whole sync

Found by an independent tester (a model) of the sync.

**How it showed.** A new replica had its snapshot, and was receiving 40 MB of backlog from a follower with `--log-retention 1mb`. The primary was killed, and the replica fetched a second snapshot.

**Cause.** The only lease on the backlog was that of the stream, which a new leadership closes. The loss of the upstream node, or of the connection alone, had the same effect.

**Fix.** The primary names, in its replies to the voters' polls, the first entry that a lagging node with a stream has yet to receive. Every voter holds a lease on it for 30 s, which count only while there is a primary.
A restarted node keeps its log for 3 s, in which such nodes reconnect. A grace period on the stream's own lease would not have survived the sender's loss, and the new primary could have refused the replica before it knew of that sender.

**Cost.** While a replica lags by over 1 s, all voters keep its backlog, and not only its upstream node. The limits on leases apply: 128 GiB, and none on a disk that is almost full.
The reply has a new optional field, so during an upgrade only voters of this release, under a primary of this release, keep the backlog.

**Test.** `test_keep_a_backlog_beyond_the_log_retention_when_a_voter_fails` in `tests/test_sync_faults.py`.

**With 9M changes.** Three voters with 60,000 documents and `--log-retention 64mb` took price writes, while a new replica had a link of 4 Mbit/s. At a backlog of 9.07M changes, about 1 GB, all voters
wrote a checkpoint and the primary was killed. The link's limit was lifted 40 s later. The replica had fetched one snapshot, redid 9.9M changes, passed its verification and served after 11.6 s. That is one run, on four cores.
A second run, after the speed work, had 20,000 documents and a backlog of 9.2M changes, 350 MB. The replica fetched one snapshot, served 2 s after the limit was lifted, and had the voters' documents.
