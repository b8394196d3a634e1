# Facets: counts from a dictionary that queries fill

## Problem

A product search shows counts by category and brand beside its results, and redisvl needs `FT.AGGREGATE` with cursors.
The counts must come from one position, be equal on all nodes and never stall `apply`. The goal was 20 ms for 1M matches.

## Where the values come from

| Option | Result |
|---|---|
| Read each match's document | 130 to 270 ms for 1M matches. It remains the path of the first query. |
| Intersect the matches with each tag's postings | Not built. Postings hold split, lowercased tags, and Redis groups by the stored value. |
| Index the stored value as one more term | Not built. It adds work to the index build, on which a new replica waits. |
| A column of 16-bit dictionary ids for each segment, filled by the first query | Chosen. A field that nobody groups by costs nothing. |

A query copies a slice of the column in one hold of the publish lock and counts after it. A row that has changed since
the position is read from its document as it was then.

## Speed

`scripts/measure_features.py target/release/vecgraft 10000000` groups 1M of 10M documents. These are medians in ms on the
primary, a replica and the router, from a shared machine with a load average above 120 and a build without LTO.

| Version | 200 categories | 5,000 brands |
|---|---|---|
| First (0b70e9d) | 26, 18, 26 | 44, 44, 44 |
| A dense column, and values identified across segments by a 128-bit hash (dbb3185) | 18, 15, 13 | 24, 28, 30 |
| Counting by id, and resolving each id once in a segment (e0de1ba) | 12, 10, 11 | 18, 20, 16 |

The first query of a field misses the goal with 133 to 198 ms, and the slowest later count of brands took 25 ms. In the last
run, `AVG` and `MAX` took 39 to 54 ms, two keys with 250,000 groups 1.0 to 1.2 s, and `FT.TAGVALS` over all documents 32 to
43 ms (0.9 s the first time).

## Equal answers

Nodes number their rows differently, so a floating-point sum in row order would differ in its last bits. Sums are
exact (`xsum`) and rounded once.

## Cursors

A cursor id is one integer, so it cannot hold the query. A cursor that held a pin would let an idle client retain the
undo log. The result is therefore computed whole, and charged to the reply budget. The router sends cursor commands to
the primary, and a failover loses the open cursors.

redisvl's `update_by_filter` sends one fixed Lua script. `EVAL` recognizes that script; there is no interpreter.

No Redis query engine ran here. Its behavior, such as 10 rows after a `SORTBY` without `MAX`, comes from its source and
from the clients' code.
