# A search reply of many short fields got the node killed

Found by a model that searched unreleased work for faults of the release.

**How it showed.** One search that returned 80 MB of 1-byte fields killed the node in a 1 GiB cgroup.

**Cause.** The reply was charged for its strings, but not for the 8-byte offset of each.

**Fix.** `SearchResponse::get_memory_bytes` counts them, and every charge uses it.

**Cost.** Such a reply gets `OOM` sooner.

**Test.** `test_charge_the_offsets_of_many_short_fields`.
