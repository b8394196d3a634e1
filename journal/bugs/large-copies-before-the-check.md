# Large values were copied before the free memory was checked

Found in the [long random run](../memory-charges.md), where a node came within 12 MiB of a kill.

**How it was found.** The cgroups were sampled every 25 ms. A primary at 544 MiB of data rests at 800 to 860 MiB: about 100 of the difference are in the allocator's partly used pages of 85 threads. The peaks lasted 0.2 s.
A build that printed the stacks of all large live blocks whenever under 64 MiB were free named them, and `--max-memory 660mb` made them frequent. All came with documents of 20 to 60 MiB.
Walking the allocator's pages from another thread corrupted its heap, so that build was not kept.

| Cause | Uncovered memory | Fix |
|---|---|---|
| **The primary received a router's write without a reservation** | Twice the request, for each router. This made the highest peak: 1,000 MiB of anonymous memory. | A frame of 4 MiB or more reserves twice its size. Otherwise it is read through a small buffer, and its write gets `OOM`. |
| So did a node for a routed read | The same | It waits for 1 s, and then closes the link |
| A search or aggregation copied a value into its reply or sort key, and checked its budget afterwards | One value for each thread | The check precedes the copy |
| A growing buffer was resident twice while it moved | Its size | The allocator returns each 2 MiB that it has copied |
| A checkpoint or backup copied a document, and a backfill loaded one | Its size | Both reserve it. The first goes on after 3 s without. |

The first three each killed a node of 1 GiB in a direct test, with four routers or 24 clients.

The first fix of the searches missed the copy of a document beside its payload, which repeated runs of the test showed. An independent tester (a model) paused routers inside large frames, whose
reservations then stayed. Such a frame now has an idle timeout of 10 s.

Afterwards the 30-minute run of seed 5 peaked at 945 MiB of anonymous memory, in 443 actions on a saturated machine. With `--max-memory 660mb`, 13 minutes peaked at 985; that peak was not attributed.

**Cost.** A routed request of 4 MiB or more needs twice its size plus 32 MiB free; a write that is stored needed more already. A closed link makes the router repeat its other reads. No format changes.

**Tests.** `test_survive_large_requests_of_several_routers` and `test_survive_concurrent_searches_that_copy_a_large_value` in `tests/storage/test_client_peaks.py`, and `crates/memory/tests/reallocation_peak.rs`.
`crates/store/tests/reservations.rs` covers the last row, and `crates/forwarding/src/link_tests.rs` the idle timeout.
