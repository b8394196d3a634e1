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

## Two failures in one stalled minute

`test_finish_the_sync_when_a_voter_fails[1-primary-pause]` and `test_serve_again_after_reads_failed_on_all_voters[2]` failed once, in the same
minute of one run. Nodes then took 3 to 5 s to listen, and an fsync 0.9 s.

- The first failed before its fault. All three proxies, which are threads of the test's process, forwarded nothing for 60 s, so each voter
  found both others silent.
- In the second, both voters were reloading their checkpoints, which creates and fsyncs files. Neither logged a line for the 10 s that the
  test allows, and the nodes of the first test have gaps of 5 to 8 s at that time.

Reading found no wait that could hang, and 44 and 125 runs at a load average of 300 passed. So did 20 runs with 1.5 to 6 s between the
failures of the two voters. Neither the product nor the tests were changed.

## Kills that race with an election

Once an election fitted between two kills, `kill_nodes` began to pause all nodes first, which hid those races from 38 tests. It kills in
turn again. With gaps of up to 70 ms (five runs of each test) and of up to 500 ms (two runs), one test failed: the new primary's record is
rightly kept aside after a force. That test and the one of a power loss, whose logs an election would fsync, use `kill_nodes_atomically`.

## Three variants that tie

`test_order_three_variants_that_tie_for_the_last_hit` requires a recall of 0.97. With 40 queries, 48 runs gave 0.965 to 0.99, and three failed: each load trains another quantizer.
With 300 queries and the same bound, they gave 0.981 to 0.989. The code before the fix gives 0.937 to 0.946.
