# Each change of the catalog logged all of it

Found by an independent tester (a model), whose part was stress.

**How it showed.** 1,000 `FT.CREATE` appended 602 MiB of log. Each calibration and each finished backfill then logged the whole catalog again.

**Cause.** Every effect of a record overwrites, and the catalog was one value.

**Fix.** From cluster version 5 on, a record has only the indexes, aliases and tables that differ from those after its parent, and ranges of the others. That is safe in a redo too, because a snapshot's catalog is exact at its cursor.
The other parts stay whole, so a node without a store still reads the lineage from its log. A node resolves one such record at a time: a batch of small records would otherwise expand to thousands of catalogs.

**Rejected.** A difference of the encoded bytes is shorter to write, but hides the lineage from a node that lacks the earlier catalog.

**Cost.** A new flag in the record format. An `FT.ALTER` still logs the whole definition of its index.

**Test.** `tests/test_catalog_records.py`. Half of the seeds of `match_the_reference_model_on_every_node` now run at version 5.
