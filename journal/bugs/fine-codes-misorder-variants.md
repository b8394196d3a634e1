# Fine codes misordered the variants of a product

Found by two independent testers (models), of public reports and of recall.

With `COMPRESSION`, searches among near-duplicates had a recall of 0.68 to 0.89: for one tenant, for frequent queries, for the first queries of an index, and after a failover.

## Cause

Calibration allowed fine codes by one mean over all distinct queries, or over the stored vectors before it had any. A group that was small, repeated or not yet sampled did not move that mean.

## Fix

Each `KNN` [estimates its own misorderings](../fine-codes.md#a-check-in-each-search), and is repeated with the vectors if they are too many. Calibration counts only the misses that a search
does not notice, so one tenant's variants no longer turn fine codes off for all. The four cases now have 0.999 or 1.

The tester of this fix found that distances which are clamped to 0 counted as equal codes, which left copies of a product at 0.62. They now count as unordered.

Two cases remained: three variants that tie for the last hit (0.94), and a range whose radius lies among variants. [Both now use the vectors](../fine-codes.md#a-check-in-each-search).

## Cost

A search ranks 15 candidates in place of 10. A repeated one costs twice as much, and on a `remote` replica it needs a holder.

## Tests

`test_order_the_variants_of_a_product_by_their_vectors_from_the_first_query` in `tests/test_compression.py`, `tests/test_compressed_variants.py`, and the tests in `crates/graph/src/fine/order.rs`.
