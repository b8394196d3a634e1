# A new cluster starts at the latest cluster version

**Problem.** 0.4.0 said that a new cluster starts at the oldest version that its release supports. That was its only version. With a second one, a new
cluster would lack every fix that needs a new format, and would raise the alert for an unfinished upgrade, until someone sent `UPGRADE FINALIZE`.

| Option | Assessment |
|---|---|
| Start at the oldest version | The default is the one with known wrong answers. |
| Raise the version once all nodes support it | It ends the rollback of an upgraded cluster; see [rolling upgrades](rolling-upgrades.md). |
| **The first record of a cluster has the version of its release** | Chosen. Such a cluster has no former release to return to. Every leadership writes a record, so an empty cluster of 0.4.0 is not taken for a new one, and a restored backup keeps its version. |

The first attempt did not look at the other voters, and an independent tester (a model) showed that `INIT` on two releases made those of 0.4.0 exit. The
primary now takes the lowest version among its open connections, in both directions.

**Cost.** A process of 0.4.0 cannot join a cluster that this release has created. It reports both versions.
