# Ordinary searches scanned the index beside clusters of long vectors

Found by an independent check, of the fix for [unevenly scaled vectors](unevenly-scaled-vectors.md).

**How it showed.** Under `IP`, 300 near-duplicates of norm 4 among 500,000 unit vectors made the mean search 17 times as expensive as in 0.2.0. With 100 clusters
of unequal norms, `KNN` cost more than an exact search. Queries beside well-separated clusters cost about as much as one, under every metric. No answer was wrong.

Three other inputs escaped that fix. Each had a topic with a dominant element that the queries ignore. Recall was 0.83 to 0.94 if the topic had under 256
vectors, 0.09 if the element was about 1,000, and 0.89 beside three unnormalized outliers.

## Causes

They were separated in-process, by recording the reason for each scan and by turning each check off.

1. The checks of 1aed2c2 and 05aa9ea assumed that products vary in proportion to the norms. They vary with the distances between the vectors, so a tight long cluster passed for an ignored element. The share of scans, 7 to 40%, does not depend on the size of the index.
2. The second check looked only at the shortest long point, required a long result if there were codes, and used a variance, which outliers dominate.
3. A long hub lowers the origin of the slack and lifts all other nodes. The slack of the lifted traversal then included most of the index. This is older than those commits.
4. A lifted traversal widened until it converged, which among equally distant clusters ended in a scan. Under `IP`, 1aed2c2 exposed that by giving fields without codes a slack.

## Fix

- One check replaces both. It compares up to 48 long entry points with as many others, by quantiles of their distances and of the differences of their products. The long ones were 8 to 276 times as far apart with a dominant element, and 0.2 to 0.8 times in clusters. With log-normal norms they were 10 times as far apart, but their products differed as much. With codes, a long point that beats the last result counts like a long result.
- No lifted traversal widens beyond 16 times the effort, except an unfiltered one past a long hub.

Of 100 unfiltered searches in-process, before and after. These figures include the first two attempts under "What failed", without which 2 or 3 of 40 searches beside long near-duplicates still scan in 16,000 × 24.

| Data | Scans | Recall |
|---|---|---|
| 300 long near-duplicates in 150,000 × 128 | 12, 0 | 0.997, 0.994 |
| The same in 24 dimensions, without codes | 42, 0 | 0.999, 0.999 |
| 240 in 500,000 × 128 | 11, 0 | 0.986, 0.985 |
| 240 in 1,500,000 × 128 (31,000 and 4,300 distances per search) | 1, 0 | 0.946, 0.946 |
| 100 clusters of unequal norms, 200,000 × 128 | 50, 6 | 1, 1 |
| Queries beside 100 clusters, `IP` | 18, 0 | 1, 1 |
| The same under `L2` | 23, 0 | 1, 1 |
| Queries in a topic of 200 with a dominant element | 86, 98 | 0.944, 1 |
| In a topic whose element is about 1,000 | 34, 100 | 0.352, 1 |
| In a topic beside three outliers | 16, 100 | 0.896, 1 |

With a filter that half of the vectors match, the scans beside clusters fell from 26 and 30 to 0.

## What failed

- No slack in the lifted traversal of a long hub. An independent check of this fix showed that it lowered the filtered recall beside long placeholders from 0.991 to 0.771.
  It was undone, so cause 3 is open, and `rarely_scan_beside_a_long_hub` is expected to fail. The test of the tight cluster now allows 6 scans instead of none.
- The limit of the width past a long hub. That check showed that it lowered the recall beside long near-duplicates from 0.96 to 0.77. Only its script shows that: an in-process test of such data missed nothing either way.
- Comparing long points in their stored order. They are sorted by norm, so successive ones were only 1.2 to 1.5 times as far apart as the others.
- Measuring a long hub's slack from the origin of ordinary vectors left 3 scans of 11.
- A fourfold limit on the width of a lifted beam without codes left 2 to 7 scans beside clusters, and all filtered ones.
- No slack in any filtered lifted traversal halved the remaining cost, but lowered the recall beside a large loose cluster from 0.998 to 0.992.

## Cost

A search under `IP` that may concern long vectors reads up to 96 vectors for the check, and 512 more only if that suspects an ignored element. It used to read the 512 at once.
Without codes it also reads the norms of 256. A node that lacks those vectors fetches them instead of their distances.

## Still open

The lifted traversal past a whole cluster keeps its slack, which can include many other clusters. A query beside clusters therefore measures 10,000 to 15,000 nodes
at an effort of 64. That does not grow with the index, but in a small one it costs about as much as an exact search.

That check also found two cases of low recall under `IP` that predate this fix, for a kind of query that is too rare to raise the effort. With a filter beside ten large groups of long near-duplicates it was 0.64 to 0.85; probably only four
hubs are lifted. In a topic whose dominant element has three values it was 0.28; probably the long points share one value, and pass for a tight cluster. There was no time to try a fix.
`tests/known_issues/test_long_groups.py` has their expected failures.

## Tests

`crates/graph/tests/graph/uneven_scales.rs`. `tests/known_issues/test_scans_beside_clusters.py` shows what is open, by the count of vector reads: its comparison of times sometimes passed.
