# Journal

One entry for each key design decision: the problem, the options tried with their numbers, what
failed, and the choice. Figures here date from the decision; [the docs](../docs) describe the
product as it is.

## Replication and consensus

- [Shipping the graph: link edits, slot ids and a torn copy](shipping-the-graph.md)
- [One log and one applier on every node](one-log-one-applier.md)
- [The lifecycle as one state machine](lifecycle-state-machine.md)
- [Which Raft, and how much of it](raft-library.md)
- [A restarted voter takes a new Raft id, always](voter-recovery.md)
- [Where "caught up" is enforced](caught-up-voters.md)
- [Telling histories apart](lineage.md)
- [The stream tree, and measuring lag](stream-tree-and-lag.md)
- [A node list that stays true without a primary](node-list.md)
- [Addresses that lead elsewhere, and links with a long round trip](addresses-and-slow-links.md)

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

## Writes

- [Small write batches: thread wake-ups cost more than the commit wait](write-batch-latency.md)
- [Resource limits: whole transactions and bounded records](transaction-limits.md)
- [Expiry: a watermark hides keys, small steps delete them](logical-expiry.md)
- [Delete repair](graph-delete-repair.md)
- [Reachability, equal vectors and inner products](graph-reachability.md)
- [Finding every stored vector: an audit, pinned links and long vectors](graph-audit.md)
- [Backfill and drops: logical at one position, physical in the background](catalog-versions-and-sweep.md)
- [Searching a batch's neighbors ahead of its plan](write-lookahead.md)
- [Shortening the serial path of a small batch](write-serial-path.md)
- [Pruning on interleaved codes](graph-pruning.md)

## Searches

- [Codes for traversal](graph-codes.md)
- [Error bounds of codes, and re-ranking in one round](code-error-bounds.md)
- [Search and insert speed](graph-traversal.md)
- [The traversal loop at 20M: page walks, and bursts of prefetches](traversal-page-walks.md)
- [Choosing the search effort](calibration.md)
- [Filtered search](filtered-search.md)
- [Convergence, links between clusters, and the recall promise measured as a whole](recall-convergence.md)
- [Filter rows: the same answer on every node](filter-rows.md)
- [Answering at one position: a publish lock and a ring of changes](publish-lock.md)
- [Reads at a pinned position, with an undo log](pinned-reads.md)
- [Reads that race with the reuse of a slot](racing-reads.md)
- [Searches/s at 20M, beside the peers](search-against-peers.md)

## Storage

- [Splitting the store, and one replay of a record](store-layout.md)
- [Documents: one byte string in a dense slab, found by linear hashing](document-storage.md)
- [The log on disk](log-segments.md)
- [Checkpoints](checkpoints.md)
- [Vectors on disk](disk-mode-vectors.md)
- [Redo and following in disk mode](disk-mode-writes.md)
- [Resident memory under mixed writes](resident-memory.md)
- [Memory and disk limits, and giving space back](resource-limits.md)

## Clients

- [Event loops: thread per core, with a balancer](event-loops.md)
- [Client connections: what real clients and fuzzing changed](client-compatibility.md)
- [One budget for all client buffers](client-budget.md)
- [Text and query semantics](text-and-query-semantics.md)

## Testing and measuring

- [Baseline](baseline.md)
- [Benchmark data and ground truth](benchmark-data-and-ground-truth.md)
- [The `text` distribution, and a load generator that is not the limit](text-distribution.md)
- [The history checker and the fault driver](history-checker.md)
- [Simulating consensus, and what it found](consensus-simulation.md)
- [Runs at scale](scale-runs.md)
- [Tests that failed only on a busy machine](flaky-tests.md)
