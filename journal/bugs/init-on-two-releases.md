# `INIT` on voters of two releases made the older ones exit

Found by an independent tester (a model), whose part was the change that starts a new cluster at version 5. It was never released.

**How it showed.** If a voter of this release led first, each voter of 0.4.0 exited at the first record.

**Cause.** The first record took the version of its primary, without the check of `UPGRADE FINALIZE`.

**Fix.** It takes the lowest version among the primary's open connections. A transport therefore also lists the outdated peers that it has dialed.

**Cost.** None.

**Test.** `list_an_outdated_peer_whichever_side_has_dialed`. The case itself needs a binary of 0.4.0, with which six `INIT`s ended no voter.
