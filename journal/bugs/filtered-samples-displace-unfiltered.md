# Filtered samples kept unfiltered searches from being measured

Found by an independent check of [the measurement of filters](17-measured-recall-too-high.md),
which had caused it.

Where 98% of the searches had a narrow filter, the unfiltered ones had a recall of 0.71 to 0.76, and `measured_recall`
said 0.99. Both kinds shared one reservoir and one window, which then held about 20 unfiltered queries: too few for a
mean or a group. Before, every sample was measured without its filter.

Each kind now has its own reservoir and its own window. With both kinds of traffic, a full measurement takes twice as
long. A kind that stops keeps its last queries, which can only raise the effort or lower `measured_recall`.

Test: the second part of `report_the_recall_of_filtered_traffic` in `crates/store/tests/search/calibration.rs`.
