# A force took refusing and paused nodes for lost ones

**Found by** an independent tester (a model), on consensus.

**How it showed.** A replica of an earlier release was forced beside a running primary that refused its handshake, and deposed it after the upgrade. A voter that had just been named for its later writes paused for 5 s, and the repeated force abandoned them.

**Cause.** The survey kept only the answers, and every failed call counted as an absent node.

**Fix** (`force_checks.rs`). The survey first classifies each address by a connection and a handshake.

| Outcome | Without `DISCARD` |
|---|---|
| No host, no process, or another cluster name with the same password | Absent |
| Another version, password or TLS setting, a missing name, or a failed log | Refused |
| The host accepts the connection, but nothing answers | The force waits for 10 s. It is then refused for a voter, and goes on for a read replica. |
| Absent, but named by an earlier comparison of this process | Refused |

One of two voters that has kept running does not wait for the other, which has acknowledged nothing alone unless it was forced too. An independent tester (a model) showed that the two then fork, and keep their data; [that is fixed](force-beside-hung-forced-node.md). A hung read replica holds no write that was promised there, and one of hundreds should not turn each force into a `DISCARD`. `INIT` waits for such nodes too.

The first version reported such a node before it had compared the logs of the others, so its advice to `DISCARD` hid their writes. An independent tester (a model) found that.

**Cost.** A force beside a hung primary, or a proxy that accepts connections for a lost one, takes 10 s and then needs `DISCARD` or the end of that process.

**Tests.** `test_refuse_while_a_voter_refuses_the_handshake` and `test_wait_for_a_paused_replica_with_more_writes` in `tests/failover/test_force_comparison.py`; the planted defect `IgnoreSilentNodes`.
