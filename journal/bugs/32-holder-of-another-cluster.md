# Bug 32: a remote replica returned another cluster's distances

**Found by** an independent check that tested syncs.

**How it showed.** A cluster was replaced at the same addresses, with the same vectors under another metric. A `remote` replica of the
old one kept running, and returned the new cluster's distances.

**Cause.** A node that had lost its primary renewed the status of any node at a known address. And a holder computed distances with the
metric of its own table of that id.

**Fix.** A redirect names its cluster, and a foreign node counts as lost. That also keeps it out of the Sentinel replies and the donors.
A holder refuses a node of another cluster. A request carries its metric and format, because a forced history of the same cluster can
reuse a table id too. With the [fingerprint](31-checksum-as-version.md), a reply now depends on nothing but the request.

**Tests.** `refuse_a_reader_of_another_cluster` and `measure_with_the_metric_of_the_request` in `crates/holder/tests/positions.rs`.
