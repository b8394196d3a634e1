# A replica rebuilt its graph, and never served, beside a node that could send it

Found by independent testers (models): of the core and the sync (the endless rebuild), and of the sync (the needless one).

**How it showed.** A replica on one core restarted without its links while the lone primary was down for 20 s, and began a rebuild. The primary returned and took 4,700 updates/s.
The replica stayed at half of 80,000 vectors for as long as those went on. Another replica rebuilt at once, because its redo had passed the start of a new shared graph.

**Cause.** A rebuild ends only if the node links faster than the primary writes, and nothing asked a donor again until the node served. The fetch gave up at the first error after 5 s,
which at scale is any error. And a synced store skipped the fetch, since its graph "would probably be damaged again", although links alone need no renumbering.

**Fix.** Every damaged graph is fetched first, and the 5 s count from the first error. A rebuild is abandoned once a donor is listed. The first one runs for at least 1 s, and each
further one four times as long, so that one ends even if every fetch fails. A rebuilt node adopts the shared graph while it catches up, and not only once it serves.

Fetching beside the running rebuild would lose no work, but needs memory for two graphs, and the adoption would replace the graph under the rebuild's pending inserts.

**Cost.** If a listed donor fails every fetch, the abandoned rebuilds add up to 4/3 of a whole one, and each counts in `rebuild_count`.

**Tests.** `test_abandon_a_rebuild_once_a_donor_is_reachable` in `tests/test_rebuild.py`, and `rebuild_a_damaged_graph_only_after_its_fetch_has_failed` in `crates/lifecycle`.
