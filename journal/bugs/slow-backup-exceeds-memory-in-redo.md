# A backup needs more memory for its redo than its source ever used

Found by an independent tester (a model) of the operator's tools. Open.

**How it showed.** A node with default limits in 2 GiB peaked at 1,578 MiB. While its backup was stalled, vectors were loaded and deleted, and tagged documents were loaded. The backup passed `verify`, but in another 2 GiB its redo stopped at 1.85 GB, and `INIT` called it damaged. With more memory every key was restored.

**Cause.** A backup copies the data while they change. Its late chunks have the final documents, and the redo adds the vectors that existed meanwhile, so it holds a sum that never existed.

**Not fixed.** A redo would have to skip records that later ones undo, which the graph's link edits do not allow. `INIT` now names memory as a possible cause. No test shows it: it needs a stalled backup of gigabytes in a cgroup.
