# Bug 64: a durable primary with a rebuilt graph never got a second voter

Found by an independent check: history checks.

**How it showed.** A lone `--durability durable` primary started on a backup with damaged links. No replica could sync from it, so it refused writes for good.

**Cause.** Only a shared graph is donated. The record that shares a rebuilt graph was dropped with the rest of its batch, because there was no write quorum.

**Fix.** The pipeline commits that record alone, as maintenance, which needs no second voter. For the same reason such a primary ran no expiry, repair or backfill; now only its clients' writes are refused.

**Test.** `test_add_a_voter_to_a_durable_primary_that_rebuilt_its_graph` in `tests/failover/test_write_pipeline.py`.
