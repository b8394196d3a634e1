# Aggregation: one row pipeline, fed from columns or from hits

## Problem

A search page shows counts by brand and price bucket, and one hit for each seller. The answer must belong to one position, be equal on
all nodes and never stall `apply`. The goal is 20 ms for a facet over 1M matches.

## The pipeline

Commit 7eba2d3 had `GROUPBY`, `SORTBY` and five reducers on rows of strings. `APPLY`, lists and nil need typed values, so the steps were
rewritten: a row is one value for each slot, and is pushed through the steps until a group table or a sorter keeps it. Memory then follows the
groups and not the matches; that commit copied up to 8M rows first. Operators, functions and number formats follow RediSearch's source.

Nodes number their rows differently. Reducers that ignore the order (sums are exact, with `xsum`) may read columns in storage order.
`FIRST_VALUE`, `RANDOM_SAMPLE` and pipelines without groups get the hits of the search, whose order is equal everywhere, in pages at one pin.

## Where the values come from

| Option | Result |
|---|---|
| Read each match's document | 130 to 270 ms for 1M matches in 7eba2d3. It remains the path of the first query. |
| Intersect the matches with each tag's postings | Not built. Postings hold split, lowercased tags, and Redis groups by the stored value. |
| A column built with the index | Not built. A new replica would wait for it, also for fields that nobody groups by. |
| 16-bit ids and a dictionary for each segment, filled under the publish lock (7eba2d3) | Each segment's ids must be translated, which is one hash lookup for each row with many small stripes. Its memory was not charged, and never freed. |
| 32-bit ids and one dictionary for each field, filled by queries | Chosen. A segment holds only a weak reference, through which an update invalidates rows. The cache is charged, and freed when idle. |

## Cursors

A cursor that held a pin would let an idle client retain the undo log, so the result is computed whole. 7eba2d3 kept it on the primary, which
put that load on a voter and lost it at a failover. Now any node computes it, and the process with the client's connection keeps it. A hedged or repeated read then leaves nothing behind.
