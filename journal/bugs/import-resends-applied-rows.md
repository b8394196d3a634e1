# An import's resent row overwrote another client's write

Found by an independent tester (a model), whose part was the operator's tools.

**How it showed.** A connection failed after the primary had applied a row, and before its reply arrived. Another client updated or deleted the key. The import then sent the row again, and exited with 0.

**Cause.** The import could not tell which unacknowledged rows had been applied, and resent all.

**Options.**

- Reading the rows back cannot tell an old value from a newer one.
- `WITHVERSION` on the row's key would replace the versions of the user's own feed.
- One counter for the import assumes that a prefix was applied. But a write can get `NOREPLICAS` before one that succeeds.

**Fix.** Rows go in transactions of up to 256 rows, 256 KiB or 16 indexed vectors; a primary searches a larger one only when it plans it, and cannot overlap that with a commit. Each ends with `WITHVERSION n DEL` of a random key, which leaves an invisible tombstone, and no two pending transactions share that key. A new connection probes each with a lower version, and resends only those whose probe is not skipped. Each probe uses a higher version than the last, so its own reply may be lost too. It needs nothing new of a node.

Three things follow.

- A key is in one sent transaction at a time. Otherwise resending an earlier one would overwrite a later row.
- The lost reply of an applied transaction may have refused a row, so the import checks its values against the indexes itself.
- A limit fails a whole transaction, so its rows are then sent singly.

**Cost.** Up to about 300 tombstones for `--version-retention-seconds`. If that is shorter than the outage, or after `FLUSHALL`, the rows are resent as before. Running the command again still writes every row that differs. These are three alternating runs on a loaded machine, with a lone primary:

| Input | Seconds before | Seconds after | The primary's CPU seconds before | After |
|---|---|---|---|---|
| 300,000 small rows | 1.5 to 2.7 | 1.6 to 1.9 | 2.5 to 3.0 | 2.0 to 2.2 |
| The same with 5,000 keys, so one transaction for each round trip | 1.9 to 2.2 | 5.0 to 5.3 | 2.5 to 3.0 | 2.9 to 3.0 |
| 80,000 vectors of 128 dimensions, with equal recall afterwards | 7.6 to 8.1 | 8.0 to 8.4 | 20 to 21 | 21 to 23 |

Imports of 150,000 rows, directly and through a router, met 61 cut connections, failovers and restarts. They kept all 1,220 updates that another client made to their latest rows.

**Tests.** `test_keep_a_write_that_follows_an_unacknowledged_row`, `test_report_a_refused_row_whose_reply_was_lost` and `test_store_the_rows_before_one_that_exceeds_a_limit` in `tests/interchange/test_import_faults.py`.
