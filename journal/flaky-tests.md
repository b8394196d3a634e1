# Tests that failed only on a busy machine

## Problem

The black-box tests start real processes, eight tests at a time. One failed in CI and on no idle
machine. A retry would hide the faults that these tests exist to find, so each needs its cause.

## Method

Reading every test for assumptions about timing found two causes. Running the suite with eight workers
on eight cores, a quarter of CI's, found three failures in 256 tests in one run, and eight copies of a
new test side by side found one more.

| Symptom | Cause | Fix |
|---|---|---|
| By reading: a "paused" follower could acknowledge a write | `SIGSTOP` takes effect only once one of the threads is scheduled | The harness waits for the stop |
| By reading: `FAILOVER` or `SIGTERM` just after a voter joined could find no successor | Its first report says that it is not caught up | **Product:** a handover waits up to 2 s for a reachable voter |
| `FAILOVER FORCE` refused after a restart | A node answers `PING` before it has loaded its data | The test waits for that precondition |
| The demo reported recalls 0.011 apart on equal graphs | Each searcher began at query 0, so one query was compared 2.5 s and a whole turnover apart | The query follows the scheduled time |
| A sync moved 1.38 copies where 1.35 were allowed | The proxies also counted Raft, the stream and chunks in flight | The test counts the bytes that the fetch received |
| Twenty syncs in a row missed a damaged donor | It was the origin, and the other donors sent all vectors while it sent documents | Another donor is damaged |

One cause was in the product and one in its checker. The other tests measured something beside their
subject, or assumed a state without waiting for it.

## A stale Sentinel event

`test_follow_failover_through_sentinel` once received `+switch-master` from `? 0` to the first primary.
Events come from a poll every 50 ms, and the client had subscribed between the first election and the
next poll. A real client could have been told of a change that preceded its subscription, so the server
was fixed and the test is unchanged: a subscription now publishes pending changes first.

## Two more races, at a load average of 200

- `test_answer_correctly_after_a_kill_with_own_old_and_empty_directory[late_transfer]` polled the proxy's byte count and then paused it. The rest of the transfer takes 200 ms, which the poll missed, so the replica already served. The proxy now pauses itself at that count. The assertion is unchanged.
- `send_to_primary` in operations.md fell back to port 7202 for its check, but not for its command. If that node became the primary between the two queries, the command went to an empty port. The function now waits for a named primary.
- `test_write_a_usable_checkpoint_after_a_failed_fsync` took fewer than four segments for a purged log. Once, four were rightly left, because their number depends on the batches and on the records after the checkpoint. It now waits for the removal of the first segment, which is what keeps a restart from replaying the whole log.
