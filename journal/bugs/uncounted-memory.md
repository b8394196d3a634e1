# Memory in the allocator's partly used pages

Noted during the fixes of [bug 43](43-text-kills-voters.md) and the other memory bugs. Partly fixed.

**How it showed.** After heavy churn a node of 1 GiB refused writes with `OOM` below `--max-memory`, until a restart.

**Cause.** Long terms, posting lists and documents above 4 KiB are heap blocks. Scattered deletes leave a few in each of the allocator's pages, which count toward the process but not toward `used_memory`.

**Fix.** Once a table of terms, or a stripe's list of large documents, has lost a quarter of its entries, each further removal allocates eight of the others again, until all have moved (`memory/src/reallocation.rs`).

A node in 1 GiB was filled with tags of 200 bytes, lost 85% of its keys, and was filled with vectors. Resident MiB:

| | After the deletes (89 used) | Full again |
|---|---|---|
| Before | 410 | 903, and refused at 534 of 544 |
| Only the entry that takes the removed one's number is allocated again | 267 | 768 |
| **A pass over all** | 197 | 701 |
| After a restart | | 662 |

**Earlier attempts.** [Collecting on each thread](../memory-charges.md) returned only 10 to 25 MiB. A [purge delay of 0](large-replies-kill-full-node.md#many-arguments-and-small-buffers) frees only whole pages.

**Cost.** A mass delete copies each remaining block once for each quarter that it removes. Steady churn starts no pass.

**What remains.** Posting lists that grow together pass through the allocator's size classes: a load of long texts ended with 267 MiB above `used_memory`, where other loads have 120 to 160.

**Test.** `test_return_the_heap_pages_of_scattered_documents_and_terms`.
