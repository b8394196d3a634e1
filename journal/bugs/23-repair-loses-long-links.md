# A repaired graph had less recall than a rebuilt one

Found in an earlier round, and listed in the guarantees as a known case.

After half of 200 topics were deleted, queries for them got 0.011 to 0.015 more on a rebuilt replica than on the primary.

## Cause

Counting the links showed it: a repaired row had 2.9 links to other topics, and a rebuilt one 4.3. A new graph gets them
from its early inserts, while topics are small. A row that is linked again searches only its own topic, so each link to
a deleted topic was lost for good.

## Options

Further candidates for a row that is linked again. 80,000 vectors, width 64, slack 0.26; a rebuilt graph gives 0.982.

| Candidates | Recall | Links to other topics | CPU |
|---|---|---|---|
| None | 0.970 | 2.9 | 10.8 s |
| The entry points | 0.970 | 5.6 | 16.1 s |
| A search for two of the dead neighbors | 0.994 | 5.9 | 31.7 s |
| The links of the live neighbors | 0.993 | 7.3 | 25.0 s |
| All live links of the dead neighbors | 0.994 | 6.0 | 12.6 s |
| Those, if the dead neighbor's links are mostly dead | 0.972 | 2.9 | 10.7 s |
| The first 4 of them; the first 8 | 0.987; 0.990 | 3.8; 4.5 | 11.5 s; 10.6 s |

**Six** were chosen. All of them would be better still, but the promise is a difference of 0.01 in either direction.
With topics deleted one after another, six give 0.984, and 0.986 against 0.988 on 60 larger topics. After two turnovers
of MiniLM embeddings a search needs 2% more distances than before.

A rebuilt replica also [keeps the primary's effort](../../docs/search.md#search-effort) as its least.

Test: `keep_the_links_between_clusters_when_half_of_them_are_deleted` in `crates/graph/tests/graph/clusters.rs`. Its
repaired graph has 0.77 of a new one's links between clusters, against 0.63.
