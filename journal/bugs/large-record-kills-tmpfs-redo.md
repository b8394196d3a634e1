# One large record got a node killed in its redo on a tmpfs

It was a known issue after the [other fixes for a tmpfs](tmpfs-kills-node.md). An independent tester (a model) of the memory fixes found the fault of its first fix.

**How it showed.** In a cgroup of 1 GiB, the kernel killed a node that redid 10 MiB of distinct tags beside 820 MiB of files.

**Cause.** The redo measured the free memory only between records, and the terms of that record take about 180 MiB.

**Fix.** The redo stops before a single record whose estimate, less two thirds of the estimate for the values that it overwrites or deletes, exceeds the free memory. The node names the sizes and keeps its files.
On a tmpfs it reads no entries ahead.

**What failed.** The first version credited only overwritten values. The tester deleted one key and wrote another in one transaction. That node stayed `LOADING` in 3 of 3 runs, although the record fitted with 100 MiB to spare.

**Rejected.** Abandoning the record on the measured memory would be exact, but leaves incomplete indexes behind an advanced cursor.

**Cost.** The estimate is high, so a record that would just have fitted stops the redo too. The read of the record itself is not checked.

**Test.** `test_stop_before_one_record_that_does_not_fit_beside_a_tmpfs` in `tests/storage/test_client_peaks.py`.
