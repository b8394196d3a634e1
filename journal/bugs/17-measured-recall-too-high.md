# `measured_recall` claimed what clients did not get

Found by an independent check, of recall.

With [placeholders](16-hubs-end-searches.md), clients got a recall of 0.05 to 0.37 while `FT.INFO` said 0.99.

## Causes

- Above 128 MiB of codes the ground truth was a wider search on the same graph, which ended in the same placeholders.
- A filtered query was measured without its filter.

## Fix

The ground truth is one scan of all codes at any size. If the codes cannot select the results, as among ties, it reads
the 65,536 best vectors and not all. A sample carries its filter, and is measured through the search that clients use,
against a scan of its matches. Filtered and unfiltered queries must each reach the target, and the lower recall is reported.

A scan of a random part would be cheaper, but learns no more per scanned code. Scanning for only some of the probes would
react faster on a large index, but needs a second estimator. Neither was built.

## Cost

A probe scans about 20 GiB of codes per second. Extrapolated to 300M codes of 192 bytes, that is 3 s, where the search took
milliseconds. So the pause after a step is now at most a second or the step's own time, and such an index spends half a
core and needs about 3 minutes for a group of 32 probes. The message with the samples has changed.

## Tests

`report_the_recall_of_filtered_traffic` in `crates/store/tests/search/calibration.rs`,
`judge_and_report_filtered_queries_apart_from_the_others` in `crates/calibration/src/selection.rs`, and the scan in
`link_the_rows_again_that_an_earlier_release_emptied` in `crates/graph/tests/graph/hubs.rs`.
