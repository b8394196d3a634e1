# Journal

One entry for each key design decision: the problem, the options tried with their numbers, what
failed, and the choice. Figures here date from the decision; [the docs](../docs) describe the
product as it is.

## Replication and consensus

- [Shipping the graph: link edits, slot ids and a torn copy](shipping-the-graph.md)
- [One log and one applier on every node](one-log-one-applier.md)
- [The lifecycle as one state machine](lifecycle-state-machine.md)
- [Which Raft, and how much of it](raft-library.md)
- [No disk restores the Raft id of a restarted voter](voter-recovery.md)
- [After a clean stop, the leader keeps the voter's Raft id](session-resumption.md)
- [A refused connection starts an election at once](failure-detection.md)
- [Several proposals in flight keep their order](ordered-proposals.md)
- [Where "caught up" is enforced](caught-up-voters.md)
- [Telling histories apart](lineage.md)
- [The stream tree, and measuring lag](stream-tree-and-lag.md)
- [A node list that stays true without a primary](node-list.md)
- [Addresses that lead elsewhere, and links with a long round trip](addresses-and-slow-links.md)
- [A cluster has a declared name, and only `INIT` creates one](declared-identity.md)
- [Ancestry in place of clocks, and a force that compares logs](forced-histories.md)
- [Complete removals, and former voters that are never forgotten](voter-removal.md)
- [Readiness without a primary](readiness-without-a-primary.md)
- [Rolling upgrades: a version range, a cluster version and numbered fields](rolling-upgrades.md)
- [A new cluster starts at the latest cluster version](cluster-version-5.md)
- [What no rule can promise about forces and old disks](limits-of-forces-and-old-disks.md)

## Syncing a replica

- [Snapshot chunks, the id map and what counts as damage](snapshot-chunks-and-renumbering.md)
- [Codes as a snapshot section, and what the first stage costs](code-sections.md)
- [Reads on a node without its vectors](vector-holders.md)
- [A sync in two stages: presence, passes and what must wait](two-stage-sync.md)
- [Distributing one snapshot to many replicas](snapshot-distribution.md)
- [Where time-to-serve goes](time-to-serve-stages.md)
- [Making a sync yield to commits and searches](sync-yields-to-clients.md)
- [One table of thread roles](thread-roles.md)
- [A rebuild that follows the log](rebuild-under-load.md)
- [A donor whose memory is damaged](damaged-donors.md)
- [A swarm of any size](swarm-of-any-size.md)
- [The applier takes no page fault for an absent vector](deferred-vector-writes.md)
- [Compressing the first stage](wire-compression.md)
- [The critical path of a sync with fields](sync-critical-path.md)
- [Documents that any node can supply](documents-by-key-range.md)
- [What limited a swarm at full size](swarm-injection.md)

## Writes

- [Small write batches: thread wake-ups cost more than the commit wait](write-batch-latency.md)
- [Resource limits: whole transactions and bounded records](transaction-limits.md)
- [Expiry: a watermark hides keys, small steps delete them](logical-expiry.md)
- [Delete repair](graph-delete-repair.md)
- [Reachability, equal vectors and inner products](graph-reachability.md)
- [Finding every stored vector: an audit, pinned links and long vectors](graph-audit.md)
- [Backfill and drops: logical at one position, physical in the background](catalog-versions-and-sweep.md)
- [`WATCH` without state on the primary](watch.md)
- [Searching a batch's neighbors ahead of its plan](write-lookahead.md)
- [Shortening the serial path of a small batch](write-serial-path.md)
- [Planning batches while earlier ones commit](planning-ahead.md)
- [Pacing batches on small machines](batch-pacing.md)
- [Planning a graph ahead of its deltas, and cheaper inserts](graph-jobs.md)
- [A record carries only the fields that changed](document-patches.md)
- [Unindexed fields in slots of vector tables](payload-slots.md)
- [Pruning on interleaved codes](graph-pruning.md)
- [Where a key's version lives](versioned-writes.md)
- [Fifteen thousand writes a second on eight cores](write-cpu.md)

## Searches

- [Codes for traversal](graph-codes.md)
- [Error bounds of codes, and re-ranking in one round](code-error-bounds.md)
- [Mixed-precision codes](mixed-precision-codes.md)
- [Fine codes](fine-codes.md)
- [Inserts continue within a slack](insert-slack.md)
- [Search and insert speed](graph-traversal.md)
- [The traversal loop at 20M: page walks, and bursts of prefetches](traversal-page-walks.md)
- [Choosing the search effort](calibration.md)
- [Calibration that a minority cannot make costly](stable-calibration.md)
- [Groups that arise by chance](chance-groups.md)
- [Ground truth without a scan for each probe](bounded-ground-truth.md)
- [Recall of far queries in a large index](far-queries.md)
- [Filtered search](filtered-search.md)
- [Cells and sketches for sparse matches](cells.md)
- [Recall and cost of filtered searches](filtered-recall.md)
- [Convergence, links between clusters, and the recall promise measured as a whole](recall-convergence.md)
- [Recall with placeholders, across data, metrics, shares and orders](placeholder-matrix.md)
- [Aggregation: one row pipeline, fed from columns or from hits](aggregation.md)
- [GEO fields as numbers](geo.md)
- [`FT.ALTER`: a schema version in each document](added-fields.md)
- [Filter rows: the same answer on every node](filter-rows.md)
- [Query plans without cliffs](query-plans.md)
- [Answering at one position: a publish lock and a ring of changes](publish-lock.md)
- [Reads at a pinned position, with an undo log](pinned-reads.md)
- [Applying in parallel, and outside the publish lock](parallel-apply.md)
- [Reads that race with the reuse of a slot](racing-reads.md)
- [Searches/s at 20M, beside the peers](search-against-peers.md)
- [Groups count as one node, and norm bands have their own frontiers](coarse-traversal.md)
- [One budget and one escalation for each search](budgeted-traversal.md)
- [Costly searches run one after another, and begin again after a long wait](age-of-searches.md)
- [Stems of the current Snowball, for new indexes only](current-stems.md)
- [A search judges its own hits](far-hits.md)
- [Selecting, listing and checking the matches of a filter](filter-matches.md)
- [Short codes in the order of the cells](short-codes.md)
- [Lists of nearest nodes for costly frequent queries](listed-queries.md)

## Storage

- [Splitting the store, and one replay of a record](store-layout.md)
- [Documents: one byte string in a dense slab, found by linear hashing](document-storage.md)
- [The log on disk](log-segments.md)
- [Checkpoints](checkpoints.md)
- [What grew with the table](growth-to-100m.md)
- [Vectors on disk](disk-mode-vectors.md)
- [Asynchronous reads in disk mode](disk-mode-reads.md)
- [Redo and following in disk mode](disk-mode-writes.md)
- [Resident memory under mixed writes](resident-memory.md)
- [Memory and disk limits, and giving space back](resource-limits.md)
- [Backups to object storage: blocks, the log, and locks](backup-repository.md)
- [Backups read what they trust](backups-read-what-they-trust.md)
- [Filter indexes that grow with their content](filter-memory.md)
- [Counting the repetitions of rare words](repeat-counts.md)

## Clients

- [Event loops: thread per core, with a balancer](event-loops.md)
- [Client connections: what real clients and fuzzing changed](client-compatibility.md)
- [One budget for all client buffers](client-budget.md)
- [Text and query semantics](text-and-query-semantics.md)
- [Stems, BM25 and hybrid search](keyword-ranking.md)
- [Late writes: a conflict check without time limits](late-writes.md)
- [One connection state machine](connection-state-machine.md)
- [Overload: refuse on a growing backlog, and classify reads by CPU time](overload.md)
- [Import and export](import-and-export.md)
- [Forwarding and the router](forwarding.md)
- [Roles, and credentials that change while a node runs](roles-and-credentials.md)
- [The slow log, metrics and alerts](diagnosis.md)
- [Every KNN search runs on its event loop, in slices](searches-on-event-loops.md)
- [Reserving the keys of routed writes](key-reservations.md)
- [The allocator counts the memory of reads](read-memory.md)
- [A read goes to a role by its wait, and to a node by a slow average](routing-by-spare-capacity.md)

## Testing and measuring

- [Baseline](baseline.md)
- [Benchmark data and ground truth](benchmark-data-and-ground-truth.md)
- [The `text` distribution, and a load generator that is not the limit](text-distribution.md)
- [The history checker and the fault driver](history-checker.md)
- [Simulating consensus, and what it found](consensus-simulation.md)
- [Runs at scale](scale-runs.md)
- [The independent check of 0.4.0](final-check.md)
- [Tests that failed only on a busy machine](flaky-tests.md)
- [Charging memory before the commit](memory-charges.md)
- [The marketplace workload and the spike](marketplace-workload.md)
- [Running the checks side by side](parallel-ci.md)

## Measurements

- [Runs of versions 0.1.0 and 0.2.0, and their missed targets](runs-of-earlier-versions.md)
- [Baseline: 0.3.0 (dccea1b) on the marketplace workload](marketplace-baseline.md)
- [Where the time goes: the main job at full size, on commit a2431159](full-size-0.4.0.md)
- [The main job at full size, in 0.5.0](full-size-0.5.0.md)
- [Runs of version 0.4.0](runs-of-0.4.0.md)
- [Faults, recall and backups at full size](faults-at-full-size.md)
- [The final check at full size](final-check-at-full-size.md)

## Bugs

[`bugs/`](bugs/README.md) has one entry for each bug: its cause, the fix, and the attempts that failed.
