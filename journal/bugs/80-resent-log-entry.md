# Bug 80: the primary sent 1.62 copies where the test allows 1.6

**Found by** a run of `test_send_about_one_copy_to_replicas_that_start_together` on an overloaded machine, once. The replicas' logs
accounted for 1.3 copies.

**Cause.** The product. The rest was the stream. Each new stream began with the receiver's last committed entry, for comparison, and
replicas fell back on the primary whenever their upstream node was slow or gone. Normally the last entry is a small calibration record.
On a starved machine the calibration comes late, and it is a batch of the load, here up to 2.7 MB.

Five runs with ten busy processes on two cores did not show it: 1.21 to 1.33 copies. Counting the proxy's bytes for each service did,
once a batch of 2,000 vectors was made the last entry:

| | Transfer | Stream | Total |
|---|---|---|---|
| 5ac28ac, 3 runs | 1.23 to 1.30 | 0.25, four copies of the entry | 1.49 to 1.55 |
| Fixed, 1 run | 1.29 | 0.12, two copies | 1.42 |

One or two more fallbacks give the 1.62 that was seen. That step is inferred.

**Fix.** That of [the stream tree](57-stream-tree-collapse.md): no replica falls back on the primary, and a reopened stream compares a
hash of the entry. The test is unchanged.
