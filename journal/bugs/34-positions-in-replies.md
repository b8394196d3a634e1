# Bug 34: replies showed a lower position than earlier ones

Found by an independent check: semantics, clients and recorded histories.

**How it showed.** `WITHPOSITION EXEC` reported 0 after a failed search. `INFO` reported less than the read before it. Transactions that changed nothing shared a position, against commands.md.

**Cause.** A search stored its position only after planning. `INFO` took the cursor from the lifecycle, which the applier updates after reads can see a record.

**Fix.** A search stores the position when it pins it, and a serving node's status reads the store's cursor.

The third part was a wrong sentence, and only the sentence changed: a transaction that only reads also runs on replicas, so it cannot have a position of its own, and one that changes nothing commits no record.

**Cost.** None measurable.

**Test.** `test_report_position_of_transaction_whose_search_fails` and `test_report_no_lower_position_in_info_than_in_the_preceding_read` in `tests/server/test_pipeline_safety.py`.
