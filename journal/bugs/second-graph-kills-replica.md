# A replica that replaced its links, or whose checkpoint did not fit, was killed at every start

Found by independent testers (models) of the sync, and of stress and limits.

**How it showed.** A full replica with `SQ8` and one damaged byte in its links was killed at each start. So was one with 1,040 MiB of payload that restarted in memory mode in 1 GiB.

**Cause.** The damaged graph, with all its codes, stayed in memory while its replacement was fetched. And a load from a checkpoint checked no limit, so that a full node can restart.

**Fix.** A damaged graph is freed first. A node that serves from a graph of its own, as all do after the primary has rebuilt, adopts the shared one only if both fit.
A load fails if the manifest's sizes exceed the process, or if the process stays short of memory before a chunk or a segment of a filter index. The node keeps its files and names the sizes in `detail`.
It repeats the load, or syncs once a primary has data that fit. A redo stops likewise on a node of any role whose limit has been lowered.

**Cost.** A full node keeps a rebuilt graph until it restarts. Stopping it to adopt was rejected, because all replicas would stop at once.

**Test.** `free_damaged_graphs_before_their_replacements_are_fetched` in `crates/store/tests/snapshot/adoption.rs`, and
`test_keep_running_and_keep_files_that_do_not_fit_the_process` in `tests/storage/test_node_memory.py`. No test covers the adoption that waits.
