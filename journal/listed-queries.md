# Lists of nearest nodes for costly frequent queries

## Problem

Under Zipf frequencies the first query is 7% of all searches. At 18M it began to scan the cells after 4M writes, at 75 ms each, and the cluster's capacity fell from 6,500 to 3,000 searches/s.
That scan was needed: any beam found at most 8 of its 10 neighbors.

## Options

| Option | Verdict |
|---|---|
| Replicate the neighbors that an unchecked search misses, if they are at most a fifth | Built in dd204213, and wrong twice. It refused that query. And an independent tester (a model) got a recall of 0.57 to 0.8 while the neighbors were rewritten, because only the next measurement found new vectors. |
| Measure such queries more often | A search right after an insert would still miss it |
| A cache on each node | Identical answers need a result that does not depend on the cache, and each new replica would scan all codes for each query |
| Remove the list at each insert near the query | At 15,000 writes/s, by calculation one query would scan for a third of the time |
| **The planner adds near inserts to the list, in their own record** | Chosen |

## Decision

A *list* has all live nodes within a radius of its query, at first 180. A search that finds `k` matches in it only ranks those, and counts as a scan of vectors. A traversal beside that was tried, and its own escalation still scanned in a tenth of the searches. Otherwise it searches as usual. So the list
serves broad filters and rebuilt graphs, and deletes cannot make it wrong.

1. Calibration scans for the radius, and has the planner begin an incomplete list. From then on, inserts within the radius join it, and other inserts remove their slots from it.
2. Once that is applied, calibration scans again, and the planner adds those nodes. So no insert falls between the scan and the list.
3. A list is removed at 400 nodes, below 120 live ones, and by a planner that does not know its query, as after a failover. Only the hash of a query is replicated.

The lists are `FrequentQuery` entries with reserved hashes. They need cluster version 5, because an earlier primary would keep them without updating them.

## Cost

Each insert is compared with up to 16 queries. One within a radius writes the catalog, and the next batch cannot be planned ahead: by calculation once in 10 s for each query, at 18M and 15,000 writes/s. That grows as the index
shrinks, so a query needs a share of at least 40,000 / nodes. A listed search reads about 180 vectors. After a failover the query scans until it has been sampled and listed again.

It was tested with up to 300,000 vectors, and not at 18M.
