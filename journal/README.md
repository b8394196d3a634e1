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
- [Compressing the first stage](wire-compression.md)
- [The critical path of a sync with fields](sync-critical-path.md)
- [Documents that any node can supply](documents-by-key-range.md)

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

## Clients

- [Event loops: thread per core, with a balancer](event-loops.md)
- [Client connections: what real clients and fuzzing changed](client-compatibility.md)
- [One budget for all client buffers](client-budget.md)
- [Text and query semantics](text-and-query-semantics.md)
- [Stems, BM25 and hybrid search](keyword-ranking.md)
- [Late writes: a conflict check without time limits](late-writes.md)
- [One connection state machine](connection-state-machine.md)
- [Overload: refuse on a growing backlog, and classify reads by CPU time](overload.md)
- [Forwarding and the router](forwarding.md)
- [Every KNN search runs on its event loop, in slices](searches-on-event-loops.md)

## Testing and measuring

- [Baseline](baseline.md)
- [Benchmark data and ground truth](benchmark-data-and-ground-truth.md)
- [The `text` distribution, and a load generator that is not the limit](text-distribution.md)
- [The history checker and the fault driver](history-checker.md)
- [Simulating consensus, and what it found](consensus-simulation.md)
- [Runs at scale](scale-runs.md)
- [Tests that failed only on a busy machine](flaky-tests.md)
- [Charging memory before the commit](memory-charges.md)
- [The marketplace workload and the spike](marketplace-workload.md)
- [Running the checks side by side](parallel-ci.md)

## Measurements

- [Runs of versions 0.1.0 and 0.2.0, and their missed targets](runs-of-earlier-versions.md)
- [Baseline: 0.3.0 (dccea1b) on the marketplace workload](marketplace-baseline.md)

## Bugs

Numbered bugs were known at commit 5ac28ac; the others were found while those were fixed. The README lists
[what remains](../README.md#known-issues). Commit 7eba2d3 holds feature and speed work that was never released or checked; the
commit after it restores 5ac28ac.

- 1: [A stale voter led after a restart of all](bug-01-stale-voter-forms-group.md)
- 2: [A forced primary lost everything at a clean restart](bug-02-forced-primary-without-checkpoint.md)
- 3: [A lone primary purged the log that would have repaired its checkpoint](bug-03-log-purged-before-verification.md)
- 4: [`voter_state:voting` appeared before the data were loaded](bug-04-voting-before-loaded.md)
- 5: [A start deleted files that no node had written](bug-05-foreign-files-deleted.md)
- 6: [A replica without a store replaced the only copy with an empty snapshot](bug-06-replica-discards-only-copy.md)
- 7: [A backup in a used directory passed for the original cluster](bug-07-backup-in-used-directory.md)
- 8: [A restored cluster kept the original's lineage](bug-08-restore-keeps-lineage.md)
- 9: [A lone primary served without acknowledged writes](bug-09-lone-primary-without-acknowledged-writes.md)
- 10: [The first voters of a grown cluster formed a second one](bug-10-second-cluster.md)
- 11: [A missing state or a copied directory gave a second primary](bug-11-second-primary-from-files.md)
- 12: [`FAILOVER FORCE` on a damaged copy superseded the intact voter](bug-12-force-on-unverified-copy.md)
- 13: [`BACKUP` confirmed an unusable backup in a shared directory](bug-13-shared-backup-directory.md)
- 14: [`FAILOVER FORCE` deleted acknowledged writes](bug-14-abandoned-writes.md)
- 15: [Placeholder vectors emptied the rows of all others](bug-15-hubs-empty-rows.md)
- 16: [A beam full of equal vectors ended a search](bug-16-hubs-end-searches.md)
- 17: [`measured_recall` claimed what clients did not get](bug-17-measured-recall-too-high.md)
- 18: [An index that came late in a pipeline was never sampled](bug-18-pipelined-index-not-sampled.md)
- 19: [A hard group, and frequent queries, did not raise the effort](bug-19-groups-and-frequent-queries.md)
- 20: [The first hard queries had too little effort](bug-20-effort-falls-on-easy-queries.md)
- 21: [An isolated vector between many clusters was missed](bug-21-isolated-vectors.md)
- 22: [A range lost matches when one element dominated](bug-22-range-with-dominant-element.md)
- 23: [A repaired graph had less recall than a rebuilt one](bug-23-repair-loses-long-links.md)
- 24: [An index below 512 KiB was not searched exactly](bug-24-small-index-not-exact.md)
- 25: [Two nodes at one position differ under writes](bug-25-answers-differ-under-writes.md)
- 26: [`LOADING` made redis-py resend a pipeline](bug-26-loading-repeats-pipeline.md)
- 27: [A pipeline that was sent before any read deadlocked or timed out](bug-27-pipeline-deadlock.md)
- 28: [A node served an abandoned history with `lag_ms:0`](bug-28-stale-replica-after-force.md)
- 29: [A closed connection's write overwrote a later one](bug-29-closed-connection-writes.md)
- 30: [A later forced history started below an earlier one](bug-30-forced-positions.md)
- 31: [A CRC-32C stood for a vector's identity](bug-31-checksum-as-version.md)
- 32: [A remote replica returned another cluster's distances](bug-32-holder-of-another-cluster.md)
- 33: [A planned failover made Node.js clients apply writes twice](bug-33-failover-repeats-writes.md)
- 34: [Replies showed a lower position than earlier ones](bug-34-positions-in-replies.md)
- 35: [A paused, deposed primary reported no lag](bug-35-paused-primary-reports-no-lag.md)
- 36: [A healthy failover was reported as a lost history](bug-36-false-divergence.md)
- 37: [Punctuation changed the meaning of a text query](bug-37-punctuation-in-queries.md)
- 38: [A change of the voters took effect after `ERR`](bug-38-voter-change-after-error.md)
- 39: [After the clock stepped back, `PEXPIRE 500` lasted 30 minutes](bug-39-late-expiry-after-clock-step.md)
- 40: [The only voter served data that it knew to be damaged](bug-40-damaged-memory-is-served.md)
- 41: [Import took large int32 ids for vectors](bug-41-import-large-ids.md)
- 42: [A drop resumed a paused backfill, or freed nothing](bug-42-drop-resumes-backfill.md)
- 43: [Text killed every voter, at every restart](bug-43-text-kills-voters.md)
- 44: [64 trainings at once killed each primary in turn](bug-44-concurrent-trainings.md)
- 45: [Long keys that expired together blocked every write](bug-45-expiry-of-long-keys.md)
- 46: [One new replica killed its donor](bug-46-sync-kills-donor.md)
- 47: [Followers and replicas kept no disk reserve](bug-47-followers-without-disk-reserve.md)
- 48: [One large document reserved the whole disk](bug-48-sampled-document-sizes.md)
- 49: [`HDEL` and `EXPIRE` passed the limits](bug-49-deletes-pass-the-limits.md)
- 50: [Failed checkpoints filled the disk, or stopped all later ones](bug-50-failed-checkpoints.md)
- 51: [Many indexes got a node killed](bug-51-many-indexes.md)
- 52: [Reads got a node killed](bug-52-reads-exceed-memory.md)
- 53: [Deletes freed no memory, or added some](bug-53-deletes-free-no-memory.md)
- 54: [An emptied voter could not rejoin a full cluster](bug-54-emptied-voter-cannot-rejoin.md)
- 55: [Vector files used up the descriptors](bug-55-open-file-limit.md)
- 56: [`SAVE` aborted the process at a thread limit](bug-56-thread-limit.md)
- 57: [The stream tree collapsed onto the primary](bug-57-stream-tree-collapse.md)
- 58: [A cluster did not restart after a large write, or with many elections in its log](bug-58-restart-reads-in-timeouts.md)
- 59: [One damaged log kept all voters down](bug-59-damaged-segment-blocks-restart.md)
- 60: [One damaged or missing state kept all voters down](bug-60-lost-state-blocks-restart.md)
- 61: [A connected, healthy majority stopped writing](bug-61-healthy-majority-loses-sessions.md)
- 62: [A sync over a slow or long link never ended](bug-62-sync-timeouts-ignore-progress.md)
- 63: [Clients stayed on a former primary](bug-63-clients-stay-on-former-primary.md)
- 64: [A durable primary with a rebuilt graph never got a second voter](bug-64-durable-primary-with-rebuilt-graph.md)
- 65: [A primary with a slow, full or frozen disk kept leading](bug-65-slow-disk-keeps-leading.md)
- 66: [Searches of disconnected clients kept the pool busy](bug-66-abandoned-searches.md)
- 67: [One client stalled the others](bug-67-one-client-stalls-others.md)
- 68: [Reads got LOADING although their holder was healthy](bug-68-holder-forgets-vectors.md)
- 69: [A replica that missed over 4,096 leaderships never followed again](bug-69-expired-lineage.md)
- 70: [A handover timed out in a fast rolling restart](bug-70-handover-times-out.md)
- 71: [A new cluster stayed down in two simulation seeds](bug-71-new-cluster-stays-down.md)
- 72: [Any local user could read a node's files](bug-72-readable-files.md)
- 73: [Silent connections delayed `/health`](bug-73-http-connections.md)
- 73: [Unfinished handshakes kept nodes out](bug-73-unfinished-handshakes.md)
- 74: [`detail` was empty while writes got `OOM`, and during a sync](bug-74-empty-detail.md)
- 75: [A restart at `local_vector_percent:100` synced again](bug-75-restart-syncs-again.md)
- 76: [A slow but steady reader was disconnected](bug-76-slow-reader.md)
- 77: [Bug 77 (part): an idle node with 1,024 indexes was busy](bug-77-idle-node-with-many-indexes.md)
- 77: [Small broken promises](bug-77-small-promises.md)
- 78: [The documents contradicted one another](bug-78-documents-contradict.md)
- 79: [The test of a second stage whose origin fails](bug-79-flaky-second-stage-test.md)
- 80: [The primary sent 1.62 copies where the test allows 1.6](bug-80-resent-log-entry.md)
- 81: [Replicas that started together got different manifests](bug-81-idle-swarm.md)
- [`WEISS` did not find `weiß`](bug-case-folding.md)
- [A blocked standard error stopped the node](bug-blocked-standard-error.md)
- [A replica with a damaged manifest followed any primary](bug-damaged-manifest-forgets-history.md)
- [The second stage of a disk-mode node is slow under vector updates](bug-disk-second-stage-under-writes.md)
- [Voters with a round trip of over 400 ms elected no primary](bug-distant-voters.md)
- [After a clock step, due keys vanished in steps, and writes to them were deleted](bug-due-keys-linger-after-clock-step.md)
- [A durable primary acknowledged a write on one disk during `VOTER REMOVE`](bug-durable-write-during-removal.md)
- [A traversal could run without end](bug-endless-traversal.md)
- [A replica with a failed log deleted its data for a snapshot that it could not store](bug-failed-log-discards-data.md)
- [A few placeholders were missed where they were the nearest](bug-few-placeholders-unreachable.md)
- [`@field:*` matched every document](bug-field-wildcard.md)
- [Filtered samples kept unfiltered searches from being measured](bug-filtered-samples-displace-unfiltered.md)
- [`FAILOVER FORCE` before the cluster's first record made another cluster](bug-force-before-first-record.md)
- [With an invalid `log/status`, `FAILOVER FORCE` called an intact copy damaged](bug-force-fails-without-log-status.md)
- [`FAILOVER FORCE` before the cluster's first record started another cluster](bug-forced-before-first-record.md)
- [A lagging replica without vectors refused searches of an index that its holder had dropped](bug-holder-forgets-dropped-index.md)
- [Distant relays kept a replica from serving](bug-distant-relays-block-replicas.md)
- [Replicas that reached no follower streamed from one another](bug-unreachable-followers.md)
- [A distant replica refused its first searches](bug-first-holder-connection.md)
- [Node lists filled the link of a primary that did not accept writes](bug-node-lists-fill-link.md)
- [A long read fails after a reconnection to its holder](bug-holder-reconnection.md)
- [The first request for vectors aborted a holder at its thread limit](bug-holder-runtime-at-thread-limit.md)
- [Four faults in the first version of the stored identity](bug-identity-follow-ups.md)
- [Six faults at a change of the primary or the history](bug-faults-across-leaderships.md)
- [Import waited a minute for a paused follower](bug-import-paused-follower.md)
- [An import without `--index` fills an index of another element type](bug-import-without-index.md)
- [A common direction lowered recall under `IP`](bug-inner-product-common-direction.md)
- [A lagging relay was taken for a damaged donor](bug-lagging-relay-mismatch.md)
- [A load that retried after `OOM` used up the checkpoint's reserve](bug-load-overruns-checkpoint-reserve.md)
- [Replicas discarded writes that a loading primary's old disk lacked](bug-loading-primary-erases-replicas.md)
- [A test failed on `LOADINGDATA` from a node that had just stopped leading](bug-loadingdata-in-test-wait.md)
- [A large loose cluster ended a search](bug-loose-cluster-ends-search.md)
- [A replica on a slow link never received a large write](bug-move-discards-large-record.md)
- [A forced primary with a new address never contacted the old voters](bug-moved-forced-primary.md)
- [A voter of a restored or moved group took its primary for another cluster](bug-new-group-strands-voter.md)
- [A new primary listed no replicas](bug-new-primary-lists-no-replicas.md)
- [A lone primary went on with an old disk although its replica had reached it](bug-old-lone-primary.md)
- [Voters that had taken one another's addresses did not resume, or formed a second cluster](bug-swapped-voter-directories.md)
- [A forced primary became a read replica of nobody at its next restart](bug-forced-primary-demoted-by-flags.md)
- [The original cluster fenced a voter of a restored one](bug-original-fences-restored-voter.md)
- [`WAIT` confirmed a write that `FAILOVER FORCE` had abandoned](bug-wait-confirms-abandoned-write.md)
- [`voter_count` omitted a voter that ran as a read replica](bug-voter-count-omits-replica.md)
- [Distant replicas kept changing their upstream nodes](bug-distant-replicas-keep-moving.md)
- [A first voter with an old disk led alone despite the current `--voters`](bug-old-disk-ignores-voters-flag.md)
- [An old disk leads alone if the later voters have the addresses of removed ones](bug-reused-voter-addresses.md)
- [A former voter that was forced ignored a new `--replica-of`](bug-forced-voter-ignores-replica-of.md)
- [A stalled leader never began a new term](bug-stalled-leader-keeps-term.md)
- [A paused replica kept its upstream node from purging the log](bug-paused-replica-pins-log.md)
- [A queued write could outlive its leadership](bug-queued-write-outlives-leadership.md)
- [A rebuilt replica ignored later raises of the effort](bug-rebuilt-replica-ignores-raises.md)
- [An index above 65% of the limit could not be recreated](bug-recreated-index-never-fits.md)
- [A primary that redid its log reported the lineage of its checkpoint](bug-redoing-primary-reports-old-lineage.md)
- [An earlier release deleted a running replica's temporary log](bug-release-deletes-temporary-log.md)
- [A reload beside the old store got the only voter killed](bug-reload-beside-old-store.md)
- [A replica gave up its last writes for a primary with an old disk](bug-replica-truncates-last-writes.md)
- [A search reply of many short fields got the node killed](bug-reply-offsets.md)
- [A retried checkpoint lacked a vector file's header](bug-retried-checkpoint-lacks-header.md)
- [Effort levels that a scan replaced counted as having no misses](bug-scan-levels-count-as-perfect.md)
- [After a second `FAILOVER FORCE` nobody contacted the first primary](bug-second-force-forgets-first-voters.md)
- [A follower that sent slowly starved all read replicas](bug-slow-follower-starves-replicas.md)
- [One slow replica throttled every sync of large documents](bug-slow-replica-blocks-large-documents.md)
- [Searches among many placeholders are slow](bug-slow-searches-among-placeholders.md)
- [Queries that ignore the dominant elements had a low recall](bug-unevenly-scaled-vectors.md)
- [Ordinary searches scanned the index beside clusters of long vectors](bug-scans-beside-long-clusters.md)
- [Small inner products tied in the score](bug-small-inner-products.md)
- [A majority of placeholders shortened searches under `IP`](bug-placeholders-shorten-slack.md)
- [`VECTOR_RANGE` on a graph misses a few matches](bug-range-misses-matches.md)
- [Small cosine distances were mostly rounding error](bug-small-cosine-distances.md)
- [A tag with a tab matched the tag with a space](bug-tag-whitespace.md)
- [redisvl's filter for a tag with a backtick was refused](bug-tag-backtick.md)
- [Large requests and replies got a full node of 1 GiB killed](bug-large-replies-kill-full-node.md)
- [Reads during a large delete got a full node killed](bug-reads-during-delete-kill-node.md)
- [Reads stalled a sliced record for minutes](bug-reads-stall-sliced-record.md)
- [The eviction of a client that had not written hid its reason, or freed nothing](bug-eviction-without-writes.md)
- [A closed connection wrote after it had waited for a reservation](bug-closed-connection-after-reservation.md)
- [Three more ways in which the client budget made redis-py repeat writes](bug-client-budget-repeats-writes.md)
- [One step of a backfill blocked all writes for seconds](bug-disk-mode-backfill-stalls-writes.md)
- [A word that ends in 々 was not found before a digit or a letter](bug-iteration-mark.md)
- [Two forced primaries stayed primaries on a healthy network](bug-two-forced-primaries.md)
- [The repair of many graphs blocked all writes for minutes](bug-graph-repair-stalls-writes.md)
- [A pause of writes without a known cause](bug-unexplained-write-pauses.md)
- [`SAVE` on a new replica confirmed a checkpoint that a restart could not load](bug-save-before-first-entry.md)
- [A non-ASCII space turned AND into a phrase](bug-unicode-space-in-query.md)
- [A non-ASCII space hid a tag, and a byte order mark cancelled a negation](bug-unicode-space-around-tags.md)
- [A write that had timed out overwrote its client's later write](bug-timed-out-write-overwrites.md)
- [A request above the limits, or a slow commit, made redis-py repeat writes](bug-oversized-request-repeats-writes.md)
- [A pipeline that got `READONLY` had a later write applied](bug-write-after-queued-readonly.md)
- [A power loss after a restore lost acknowledged writes](bug-copied-files-not-durable.md)
- [A transient read error stopped the only voter until a restart](bug-read-error-stops-only-voter.md)
- [Read errors stopped all voters until a restart, or one node at every start](bug-read-errors-stop-several-nodes.md)
- [Transient read errors at a start lost acknowledged writes](bug-read-error-at-start-loses-log.md)
- [`WAIT` counts nodes of a forced history](bug-wait-counts-forced-history.md)
- [Superseded voters formed a group although their seed had been forced](bug-voters-ignore-forced-seed.md)
- [The manual's rule for `FAILOVER FORCE` selected a node with a shorter log](bug-force-rule-selects-shorter-log.md)
- [An empty node joined another cluster than its flags named](bug-empty-node-joins-original.md)
- [A node without data followed or advertised another cluster](bug-node-without-data-follows-other-cluster.md)
- [A removed voter never served once the voters that it knew were gone](bug-removed-voter-ignores-seeds.md)
- [`FAILOVER FORCE` claimed every write after the other voter had been forced](bug-second-force-reports-no-loss.md)
- [An elected voter rebuilt a graph that the other voters could supply](bug-elected-voter-rebuilds-graph.md)
- [Nothing named a voter's rejected certificate](bug-rejected-voter-certificate.md)
- [`SAVE` confirmed a checkpoint with a damaged vector file](bug-save-keeps-damaged-vectors.md)
- [A read error at the first start after an upgrade blocked every later start](bug-unreadable-manifest-at-upgrade.md)
- [A node with `log/` on a mount of its own could not replace its log](bug-log-on-own-mount.md)
- [Leads about full disks](bug-full-disk-leads.md)
- [A `remote` replica cannot sync after `FT.DROPINDEX`](bug-remote-sync-after-dropped-index.md)
- [An absent replica lets a dropped index's vectors move into memory](bug-absent-replica-triggers-evacuation.md)
- [A `remote` replica stores the vectors that it redoes](bug-remote-redo-stores-vectors.md)
- [Two kinds of memory that no budget counts](bug-uncounted-memory.md)
- [A `remote` replica cannot sync after `FT.DROPINDEX`](bug-remote-sync-after-dropped-index.md) (open)
- [An absent replica lets a dropped index's vectors move into memory](bug-absent-replica-triggers-evacuation.md) (open)
- [A `remote` replica stores the vectors that it redoes](bug-remote-redo-stores-vectors.md) (open)
- [Memory in the allocator's partly used pages](bug-uncounted-memory.md) (open)
- [A node with its files on a tmpfs was killed while it was filled](bug-tmpfs-kills-node.md) (open for the restart of a full replica)
- [Stalled uploads refused other clients' large requests for good](bug-stalled-upload-holds-budget.md)
- [Deletes get `OOM` once another program has taken the disk reserve](bug-deletes-refused-on-exhausted-disk.md) (open)
- [A replica without vectors cannot search without a holder](bug-no-reachable-holder.md) (open)
- [A flipped bit in memory is served until a sync](bug-flipped-bit-is-served.md) (open)
- [Voters that had moved waited for an unmoved one, which waited for their old addresses](bug-unmoved-voter-waits.md)
- [A failover ends ioredis 5 with `failoverDetector`](bug-failover-detector-ends-client.md)
- [A later format was taken for damage](bug-later-format-taken-for-damage.md)
- [An append followed a purged entry, and the state file was overwritten in place](bug-purged-marker-and-state-file.md)
