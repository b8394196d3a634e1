# A search aborted its node when the quantizer was replaced

**Found by** an independent tester (a model), whose part was the core. A regression of 90df39e3.

**How it showed.** While vectors of a new embedding model made an index switch to codes of another length, the primary aborted in its `calibration` thread, in 3 of 15 switches. A rebuilt replica once aborted in a client's search.

**Cause.** Those searches have no pinned version. After a failed first stage, the check of the hits read the newest view and encoded the query for its quantizer. The escalation then used that query with the codes of the old view.

**Fix.** That check uses the view of its search. Every other step that reads a view also encodes the query for it.

**Cost.** None.

**Test.** `crates/graph/tests/graph/quantizer_switch.rs`, which replaces the quantizer within the search's first vector read.
