# A flipped bit in memory is served until a sync

Found by [the review of the documents](78-documents-contradict.md). Open.

**How it shows.** After a bit of a vector or document has changed in a node's memory, that node returns the changed bytes.

**Cause.** A read does not check bytes in memory. The node compares them with its digests only after [another node has rejected its snapshot](../damaged-donors.md),
and then [drops its store](40-damaged-memory-is-served.md).

**Rejected.** A periodic check would only shorten the time. A check on each read cannot cover documents, filter indexes and codes, which
have no checksums of their own, nor a bit that flips after it.

**Test.** `test_serve_no_vector_with_a_flipped_bit` in `tests/test_damaged_donor.py`, expected to fail.
