# A read error at the first start after an upgrade blocked every later start

**Found by** an independent check of the operator's tools. It was a regression of an earlier fix, which let a node start with an unreadable manifest.

**How it showed.** Reads of the manifest failed while a directory of 0.2.0 was first opened. Every later start exited with the advice to restore
a backup. If the log began at the checkpoint, the node silently became a new cluster instead.

**Cause.** The start stored that the directory had no checkpoint of an earlier release. The next one found such a checkpoint, and took it for a
backup that had been copied over the directory.

**Fix.** While the manifest cannot be read, the start stores nothing about it.

**Cost.** None.

**Test.** `test_upgrade_after_a_first_start_with_an_unreadable_manifest` in `tests/storage/test_unreadable_files.py`.
