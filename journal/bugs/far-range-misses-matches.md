# A range with a far radius missed its matches

Found by two independent testers (models), of recall and of public reports.

`VECTOR_RANGE` returned 0.65 to 0.91 of the matches of a series, where 0.99 is promised.

## Cause

A range trusted any traversal that had passed its radius. The matches were the [products of a series](rare-brand-queries-miss-their-products.md), to which few links lead. Calibration could not help: the range ignored
the effort of far queries, and its samples measured the nearest hits, which a filter may exclude.

## Fix

The range [judges](../far-hits.md) the hits around its radius, and scans the codes if one is isolated, if the query is foreign, or if the radius is about half of the distance of unrelated vectors.

## Cost

Such a range reads the short code of every document, or the code of each that a narrow filter can accept.

## Test

`test_scan_for_the_products_of_a_series_within_a_far_radius` in `tests/test_missed_vectors.py`.
