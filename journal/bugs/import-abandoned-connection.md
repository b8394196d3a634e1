# An import's abandoned connection overwrote later rows

Found by an independent tester (a model), whose part was the operator's tools.

**How it showed.** After an outage of 14 s the import ended with status 0 on a second connection. The kernel then delivered the queued rows of the first.

**Cause.** Closing a socket in order keeps sending its data, for minutes, and also after the process has ended.

**Fix.** The import sets `SO_LINGER` to 0, so a close or a kill drops the queue. Rows that a proxy has already taken remain a [late write](../../docs/guarantees.md#repeated-and-late-writes). A resent row was [another bug](import-resends-applied-rows.md).

**Cost.** A node sees a reset in place of an orderly close.

**Test.** `test_leave_no_unsent_row_in_the_kernel_after_a_kill`.
