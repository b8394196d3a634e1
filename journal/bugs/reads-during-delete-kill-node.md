# Reads during a large delete got a full node killed

Found by an independent check: large records. A regression of the fix of [bug 67](67-one-client-stalls-others.md).

**How it showed.** A node with 32 threads was full in a 1 GiB cgroup. While 70 clients read, one `DEL` removed 280,000 documents with text. The kernel killed the node in both runs.

**Cause.** A read that begins during a sliced record builds maps of all documents that the record has changed so far, with a copy of each key. That is tens of MiB on each thread, and no budget counted it.

**Fix.** The maps count toward the budget of reads, and hold hashes in place of keys. A read that does not fit waits for the end of the record, on no thread. The peak was then 888 and 897 MiB, and no read failed. The first version waited on the apply gate, which would have blocked event loops.

**Cost.** With dozens of readers on such a node, some wait for the record: up to 4.9 s of its 7.3 s. Meanwhile a reply of over 1 MiB can get `OOM`.

**Other leads of that check.** `list_term_edits` compared each indexed field of a large document with all others, and now uses a map; that has no test of its own. `FT.INFO` no longer takes the apply gate. The size that decides on slices is counted, not estimated.

**Tests.** `crates/store/tests/undo_budget.rs` for the charge, and `test_delay_a_read_that_has_no_budget_for_the_changes_of_a_large_delete` for the wait.
