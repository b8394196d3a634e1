# Bug 78: the documents contradicted one another

Found by an independent tester (a model): the list of promises.

**How it showed.** In 17 places two pages said different things, and none said that stock clients resend writes.

**Cause.** Changes had updated one page and not the other.

**Fix.** Outdated text was rewritten for: how words are split, tag parameters, a read's `TIMEOUT`, `SAVE` and `BACKUP` during
`LOADING`, when a replica stops at its memory limit, `local_vector_percent` in remote mode, what every node holds, and the Kubernetes
example. commands.md says when clients resend. Answers that differ under writes, and isolated vectors, are known issues. The product
changed where it served known damage, where a rebuilt replica's recall differed, and where a first voter started a second cluster.

Not yet reread against the changed product: the total of `VECTOR_RANGE`, deletes below 32 MiB of free disk, reads on a replica that
loses its holders, what a damaged lone primary does, and the caveats.

**Cost.** None.

**Test.** `tests/server/test_docs.py` runs the examples. The prose has no test.
