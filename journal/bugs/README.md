# Bugs

[Known issues](../../docs/known-issues.md) lists what remains. An entry describes the code and the tests as they were at its fix.
An *independent check* is a test or a review by a model that had not written the code.

Numbered bugs were known at commit 5ac28ac, and the others were found later. Commit 7eba2d3 holds feature and speed work that was never
released or checked; the commit after it restores 5ac28ac.

- 1: [A stale voter led after a restart of all](01-stale-voter-forms-group.md)
- 2: [A forced primary lost everything at a clean restart](02-forced-primary-without-checkpoint.md)
- 3: [A lone primary purged the log that would have repaired its checkpoint](03-log-purged-before-verification.md)
- 4: [`voter_state:voting` appeared before the data were loaded](04-voting-before-loaded.md)
- 5: [A start deleted files that no node had written](05-foreign-files-deleted.md)
- 6: [A replica without a store replaced the only copy with an empty snapshot](06-replica-discards-only-copy.md)
- 7: [A backup in a used directory passed for the original cluster](07-backup-in-used-directory.md)
- 8: [A restored cluster kept the original's lineage](08-restore-keeps-lineage.md)
- 9: [A lone primary served without acknowledged writes](09-lone-primary-without-acknowledged-writes.md)
- 10: [The first voters of a grown cluster formed a second one](10-second-cluster.md)
- 11: [A missing state or a copied directory gave a second primary](11-second-primary-from-files.md)
- 12: [`FAILOVER FORCE` on a damaged copy superseded the intact voter](12-force-on-unverified-copy.md)
- 13: [`BACKUP` confirmed an unusable backup in a shared directory](13-shared-backup-directory.md)
- 14: [`FAILOVER FORCE` deleted acknowledged writes](14-abandoned-writes.md)
- 15: [Placeholder vectors emptied the rows of all others](15-hubs-empty-rows.md)
- 16: [A beam full of equal vectors ended a search](16-hubs-end-searches.md)
- 17: [`measured_recall` claimed what clients did not get](17-measured-recall-too-high.md)
- 18: [An index that came late in a pipeline was never sampled](18-pipelined-index-not-sampled.md)
- 19: [A hard group, and frequent queries, did not raise the effort](19-groups-and-frequent-queries.md)
- 20: [The first hard queries had too little effort](20-effort-falls-on-easy-queries.md)
- 21: [An isolated vector between many clusters was missed](21-isolated-vectors.md)
- 22: [A range lost matches when one element dominated](22-range-with-dominant-element.md)
- 23: [A repaired graph had less recall than a rebuilt one](23-repair-loses-long-links.md)
- 24: [An index below 512 KiB was not searched exactly](24-small-index-not-exact.md)
- 25: [Two nodes at one position differ under writes](25-answers-differ-under-writes.md)
- 26: [`LOADING` made redis-py resend a pipeline](26-loading-repeats-pipeline.md)
- 27: [A pipeline that was sent before any read deadlocked or timed out](27-pipeline-deadlock.md)
- 28: [A node served an abandoned history with `lag_ms:0`](28-stale-replica-after-force.md)
- 29: [A closed connection's write overwrote a later one](29-closed-connection-writes.md)
- 30: [A later forced history started below an earlier one](30-forced-positions.md)
- 31: [A CRC-32C stood for a vector's identity](31-checksum-as-version.md)
- 32: [A remote replica returned another cluster's distances](32-holder-of-another-cluster.md)
- 33: [A planned failover made Node.js clients apply writes twice](33-failover-repeats-writes.md)
- 34: [Replies showed a lower position than earlier ones](34-positions-in-replies.md)
- 35: [A paused, deposed primary reported no lag](35-paused-primary-reports-no-lag.md)
- 36: [A healthy failover was reported as a lost history](36-false-divergence.md)
- 37: [Punctuation changed the meaning of a text query](37-punctuation-in-queries.md)
- 38: [A change of the voters took effect after `ERR`](38-voter-change-after-error.md)
- 39: [After the clock stepped back, `PEXPIRE 500` lasted 30 minutes](39-late-expiry-after-clock-step.md)
- 40: [The only voter served data that it knew to be damaged](40-damaged-memory-is-served.md)
- 41: [Import took large int32 ids for vectors](41-import-large-ids.md)
- 42: [A drop resumed a paused backfill, or freed nothing](42-drop-resumes-backfill.md)
- 43: [Text killed every voter, at every restart](43-text-kills-voters.md)
- 44: [64 trainings at once killed each primary in turn](44-concurrent-trainings.md)
- 45: [Long keys that expired together blocked every write](45-expiry-of-long-keys.md)
- 46: [One new replica killed its donor](46-sync-kills-donor.md)
- 47: [Followers and replicas kept no disk reserve](47-followers-without-disk-reserve.md)
- 48: [One large document reserved the whole disk](48-sampled-document-sizes.md)
- 49: [`HDEL` and `EXPIRE` passed the limits](49-deletes-pass-the-limits.md)
- 50: [Failed checkpoints filled the disk, or stopped all later ones](50-failed-checkpoints.md)
- 51: [Many indexes got a node killed](51-many-indexes.md)
- 52: [Reads got a node killed](52-reads-exceed-memory.md)
- 53: [Deletes freed no memory, or added some](53-deletes-free-no-memory.md)
- 54: [An emptied voter could not rejoin a full cluster](54-emptied-voter-cannot-rejoin.md)
- 55: [Vector files used up the descriptors](55-open-file-limit.md)
- 56: [`SAVE` aborted the process at a thread limit](56-thread-limit.md)
- 57: [The stream tree collapsed onto the primary](57-stream-tree-collapse.md)
- 58: [A cluster did not restart after a large write, or with many elections in its log](58-restart-reads-in-timeouts.md)
- 59: [One damaged log kept all voters down](59-damaged-segment-blocks-restart.md)
- 60: [One damaged or missing state kept all voters down](60-lost-state-blocks-restart.md)
- 61: [A connected, healthy majority stopped writing](61-healthy-majority-loses-sessions.md)
- 62: [A sync over a slow or long link never ended](62-sync-timeouts-ignore-progress.md)
- 63: [Clients stayed on a former primary](63-clients-stay-on-former-primary.md)
- 64: [A durable primary with a rebuilt graph never got a second voter](64-durable-primary-with-rebuilt-graph.md)
- 65: [A primary with a slow, full or frozen disk kept leading](65-slow-disk-keeps-leading.md)
- 66: [Searches of disconnected clients kept the pool busy](66-abandoned-searches.md)
- 67: [One client stalled the others](67-one-client-stalls-others.md)
- 68: [Reads got LOADING although their holder was healthy](68-holder-forgets-vectors.md)
- 69: [A replica that missed over 4,096 leaderships never followed again](69-expired-lineage.md)
- 70: [A handover timed out in a fast rolling restart](70-handover-times-out.md)
- 71: [A new cluster stayed down in two simulation seeds](71-new-cluster-stays-down.md)
- 72: [Any local user could read a node's files](72-readable-files.md)
- 73: [Silent connections delayed `/health`](73-http-connections.md)
- 73: [Unfinished handshakes kept nodes out](73-unfinished-handshakes.md)
- 74: [`detail` was empty while writes got `OOM`, and during a sync](74-empty-detail.md)
- 75: [A restart at `local_vector_percent:100` synced again](75-restart-syncs-again.md)
- 76: [A slow but steady reader was disconnected](76-slow-reader.md)
- 77: [Bug 77 (part): an idle node with 1,024 indexes was busy](77-idle-node-with-many-indexes.md)
- 77: [Small broken promises](77-small-promises.md)
- 78: [The documents contradicted one another](78-documents-contradict.md)
- 79: [The test of a second stage whose origin fails](79-flaky-second-stage-test.md)
- 80: [The primary sent 1.62 copies where the test allows 1.6](80-resent-log-entry.md)
- 81: [Replicas that started together got different manifests](81-idle-swarm.md)
- [`WEISS` did not find `weiß`](case-folding.md)
- [A blocked standard error stopped the node](blocked-standard-error.md)
- [A replica with a damaged manifest followed any primary](damaged-manifest-forgets-history.md)
- [The second stage of a disk-mode node is slow under vector updates](disk-second-stage-under-writes.md)
- [Voters with a round trip of over 400 ms elected no primary](distant-voters.md)
- [After a clock step, due keys vanished in steps, and writes to them were deleted](due-keys-linger-after-clock-step.md)
- [A durable primary acknowledged a write on one disk during `VOTER REMOVE`](durable-write-during-removal.md)
- [A traversal could run without end](endless-traversal.md)
- [A replica with a failed log deleted its data for a snapshot that it could not store](failed-log-discards-data.md)
- [A few placeholders were missed where they were the nearest](few-placeholders-unreachable.md)
- [`@field:*` matched every document](field-wildcard.md)
- [Filtered samples kept unfiltered searches from being measured](filtered-samples-displace-unfiltered.md)
- [`FAILOVER FORCE` before the cluster's first record made another cluster](force-before-first-record.md)
- [With an invalid `log/status`, `FAILOVER FORCE` called an intact copy damaged](force-fails-without-log-status.md)
- [`FAILOVER FORCE` before the cluster's first record started another cluster](forced-before-first-record.md)
- [A lagging replica without vectors refused searches of an index that its holder had dropped](holder-forgets-dropped-index.md)
- [Distant relays kept a replica from serving](distant-relays-block-replicas.md)
- [Replicas that reached no follower streamed from one another](unreachable-followers.md)
- [A distant replica refused its first searches](first-holder-connection.md)
- [Node lists filled the link of a primary that did not accept writes](node-lists-fill-link.md)
- [A long read fails after a reconnection to its holder](holder-reconnection.md)
- [The first request for vectors aborted a holder at its thread limit](holder-runtime-at-thread-limit.md)
- [Four faults in the first version of the stored identity](identity-follow-ups.md)
- [Six faults at a change of the primary or the history](faults-across-leaderships.md)
- [Import waited a minute for a paused follower](import-paused-follower.md)
- [An import without `--index` fills an index of another element type](import-without-index.md)
- [A common direction lowered recall under `IP`](inner-product-common-direction.md)
- [A lagging relay was taken for a damaged donor](lagging-relay-mismatch.md)
- [A load that retried after `OOM` used up the checkpoint's reserve](load-overruns-checkpoint-reserve.md)
- [Replicas discarded writes that a loading primary's old disk lacked](loading-primary-erases-replicas.md)
- [A test failed on `LOADINGDATA` from a node that had just stopped leading](loadingdata-in-test-wait.md)
- [A large loose cluster ended a search](loose-cluster-ends-search.md)
- [A replica on a slow link never received a large write](move-discards-large-record.md)
- [A forced primary with a new address never contacted the old voters](moved-forced-primary.md)
- [A voter of a restored or moved group took its primary for another cluster](new-group-strands-voter.md)
- [A new primary listed no replicas](new-primary-lists-no-replicas.md)
- [A lone primary went on with an old disk although its replica had reached it](old-lone-primary.md)
- [Voters that had taken one another's addresses did not resume, or formed a second cluster](swapped-voter-directories.md)
- [A forced primary became a read replica of nobody at its next restart](forced-primary-demoted-by-flags.md)
- [The original cluster fenced a voter of a restored one](original-fences-restored-voter.md)
- [`WAIT` confirmed a write that `FAILOVER FORCE` had abandoned](wait-confirms-abandoned-write.md)
- [`voter_count` omitted a voter that ran as a read replica](voter-count-omits-replica.md)
- [Distant replicas kept changing their upstream nodes](distant-replicas-keep-moving.md)
- [A first voter with an old disk led alone despite the current `--voters`](old-disk-ignores-voters-flag.md)
- [An old disk leads alone if the later voters have the addresses of removed ones](reused-voter-addresses.md)
- [A former voter that was forced ignored a new `--replica-of`](forced-voter-ignores-replica-of.md)
- [A stalled leader never began a new term](stalled-leader-keeps-term.md)
- [A paused replica kept its upstream node from purging the log](paused-replica-pins-log.md)
- [A queued write could outlive its leadership](queued-write-outlives-leadership.md)
- [A rebuilt replica ignored later raises of the effort](rebuilt-replica-ignores-raises.md)
- [An index above 65% of the limit could not be recreated](recreated-index-never-fits.md)
- [A primary that redid its log reported the lineage of its checkpoint](redoing-primary-reports-old-lineage.md)
- [An earlier release deleted a running replica's temporary log](release-deletes-temporary-log.md)
- [A reload beside the old store got the only voter killed](reload-beside-old-store.md)
- [A replica gave up its last writes for a primary with an old disk](replica-truncates-last-writes.md)
- [A search reply of many short fields got the node killed](reply-offsets.md)
- [A retried checkpoint lacked a vector file's header](retried-checkpoint-lacks-header.md)
- [Effort levels that a scan replaced counted as having no misses](scan-levels-count-as-perfect.md)
- [After a second `FAILOVER FORCE` nobody contacted the first primary](second-force-forgets-first-voters.md)
- [A follower that sent slowly starved all read replicas](slow-follower-starves-replicas.md)
- [One slow replica throttled every sync of large documents](slow-replica-blocks-large-documents.md)
- [Searches among many placeholders are slow](slow-searches-among-placeholders.md)
- [Queries that ignore the dominant elements had a low recall](unevenly-scaled-vectors.md)
- [Ordinary searches scanned the index beside clusters of long vectors](scans-beside-long-clusters.md)
- [Small inner products tied in the score](small-inner-products.md)
- [A majority of placeholders shortened searches under `IP`](placeholders-shorten-slack.md)
- [`VECTOR_RANGE` on a graph misses a few matches](range-misses-matches.md)
- [Small cosine distances were mostly rounding error](small-cosine-distances.md)
- [A tag with a tab matched the tag with a space](tag-whitespace.md)
- [redisvl's filter for a tag with a backtick was refused](tag-backtick.md)
- [Large requests and replies got a full node of 1 GiB killed](large-replies-kill-full-node.md)
- [A write and a request took the same free memory](writes-ignore-reserved-memory.md)
- [A refused write was applied, and a router applied it twice](refusal-behind-unchanged-batch.md)
- [A router refused every node after a short loss of the quorum](router-keeps-ended-leadership.md)
- [Calibration overrated filtered searches](filtered-limits-measured-singly.md)
- [Reads during a large delete got a full node killed](reads-during-delete-kill-node.md)
- [Reads stalled a sliced record for minutes](reads-stall-sliced-record.md)
- [The eviction of a client that had not written hid its reason, or freed nothing](eviction-without-writes.md)
- [A closed connection wrote after it had waited for a reservation](closed-connection-after-reservation.md)
- [Three more ways in which the client budget made redis-py repeat writes](client-budget-repeats-writes.md)
- [One step of a backfill blocked all writes for seconds](disk-mode-backfill-stalls-writes.md)
- [A word that ends in 々 was not found before a digit or a letter](iteration-mark.md)
- [Two forced primaries stayed primaries on a healthy network](two-forced-primaries.md)
- [The repair of many graphs blocked all writes for minutes](graph-repair-stalls-writes.md)
- [A pause of writes without a known cause](unexplained-write-pauses.md)
- [`SAVE` on a new replica confirmed a checkpoint that a restart could not load](save-before-first-entry.md)
- [A non-ASCII space turned AND into a phrase](unicode-space-in-query.md)
- [A non-ASCII space hid a tag, and a byte order mark cancelled a negation](unicode-space-around-tags.md)
- [A write that had timed out overwrote its client's later write](timed-out-write-overwrites.md)
- [A request above the limits, or a slow commit, made redis-py repeat writes](oversized-request-repeats-writes.md)
- [A pipeline that got `READONLY` had a later write applied](write-after-queued-readonly.md)
- [A power loss after a restore lost acknowledged writes](copied-files-not-durable.md)
- [A transient read error stopped the only voter until a restart](read-error-stops-only-voter.md)
- [Read errors stopped all voters until a restart, or one node at every start](read-errors-stop-several-nodes.md)
- [Transient read errors at a start lost acknowledged writes](read-error-at-start-loses-log.md)
- [`WAIT` counts nodes of a forced history](wait-counts-forced-history.md)
- [Superseded voters formed a group although their seed had been forced](voters-ignore-forced-seed.md)
- [The manual's rule for `FAILOVER FORCE` selected a node with a shorter log](force-rule-selects-shorter-log.md)
- [An empty node joined another cluster than its flags named](empty-node-joins-original.md)
- [A node without data followed or advertised another cluster](node-without-data-follows-other-cluster.md)
- [A removed voter never served once the voters that it knew were gone](removed-voter-ignores-seeds.md)
- [`FAILOVER FORCE` claimed every write after the other voter had been forced](second-force-reports-no-loss.md)
- [An elected voter rebuilt a graph that the other voters could supply](elected-voter-rebuilds-graph.md)
- [Nothing named a voter's rejected certificate](rejected-voter-certificate.md)
- [`SAVE` confirmed a checkpoint with a damaged vector file](save-keeps-damaged-vectors.md)
- [A read error at the first start after an upgrade blocked every later start](unreadable-manifest-at-upgrade.md)
- [A node with `log/` on a mount of its own could not replace its log](log-on-own-mount.md)
- [Leads about full disks](full-disk-leads.md)
- [A `remote` replica cannot sync after `FT.DROPINDEX`](remote-sync-after-dropped-index.md)
- [An absent replica lets a dropped index's vectors move into memory](absent-replica-triggers-evacuation.md)
- [A `remote` replica stores the vectors that it redoes](remote-redo-stores-vectors.md)
- [Memory in the allocator's partly used pages](uncounted-memory.md) (open)
- [A node with its files on a tmpfs was killed while it was filled](tmpfs-kills-node.md)
- [Stalled uploads refused other clients' large requests for good](stalled-upload-holds-budget.md)
- [Deletes get `OOM` once another program has taken the disk reserve](deletes-refused-on-exhausted-disk.md) (open)
- [A replica without vectors cannot search without a holder](no-reachable-holder.md) (open)
- [A flipped bit in memory is served until a sync](flipped-bit-is-served.md) (open)
- [Voters that had moved waited for an unmoved one, which waited for their old addresses](unmoved-voter-waits.md)
- [A failover ends ioredis 5 with `failoverDetector`](failover-detector-ends-client.md)
- [A later format was taken for damage](later-format-taken-for-damage.md)
- [An append followed a purged entry, and the state file was overwritten in place](purged-marker-and-state-file.md)

## Found in 0.4.0, or in its fixes

- [A field of `FT.ALTER` matched nothing after a reset script](added-field-empty-after-flush.md)
- [An aggregation miscounted its total, ignored `%z`, and cut characters](aggregation-functions.md)
- [Each `FT.ALTER` restarted all backfills](alters-starve-backfill.md)
- [An applied transaction got `OOM`](applied-transaction-gets-oom.md)
- [A backup continued a checkpoint whose graph a restore must rebuild](backup-continues-unusable-graph.md)
- [Backups failed on ordinary faults of their storage](backup-fails-on-ordinary-faults.md)
- [A running backup kept a dropped table or store in memory](backup-keeps-dropped-data.md)
- [A waiting backup paired an old store with a new log](backup-mixes-two-histories.md)
- [A backup under writes failed when disk space was low](backup-pins-whole-log.md)
- [A backup reused a damaged block, and `prune` deleted the last intact one](backup-reuses-damaged-block.md)
- [A backup's time was later than writes that it lacked](backup-time-ignores-later-lag.md)
- [A bulk load starved all routed writes](bulk-load-starves-routed-writes.md)
- [A node that caught up on a tight disk then failed every checkpoint](catch-up-takes-checkpoint-space.md)
- [With one voter down, a clean restart of another stopped writes](clean-restart-does-not-resume.md)
- [Two chosen keys made every checkpoint, backup and snapshot unloadable](colliding-keys-make-snapshots-unloadable.md)
- [A fatal signal did not end process 1, and three faults of the deployment files](container-and-manifest-faults.md)
- [`backup create` reported a cancelled backup as created](create-reports-earlier-backup.md)
- [A cut JSON Lines export imported without a message, and a corrupt Parquet file aborted](cut-export-imports.md)
- [Replicas without a holder failed routed reads beside a healthy primary](cut-off-replicas-fail-routed-reads.md)
- [A first primary that was demoted, forced and demoted again refused to start](demoted-forced-primary-cannot-restart.md)
- [A donor that caught up while it copied a chunk was taken for damaged](donor-that-catches-up-is-suspected.md)
- [An empty node without a name joined either of two clusters in its flags](empty-node-joins-either-cluster.md)
- ["Not in my category" missed the nearest matches](exclusion-filter-misses-nearest-matches.md)
- [A failover made a replica with a backlog repeat its whole sync](failover-discards-sync-with-backlog.md)
- [A planned failover made clients commit a transaction without its `WATCH`](failover-drops-watch.md)
- [A range with a far radius missed its matches](far-range-misses-matches.md)
- [`UPGRADE FINALIZE` passed although a voter had exited](finalize-after-voter-exit.md)
- [Fine codes misordered the variants of a product](fine-codes-misorder-variants.md)
- [Filtered searches kept the widest effort of a small table](first-filtered-searches-keep-widest-effort.md)
- [A force that was undone had already applied uncommitted writes](force-applies-uncommitted-writes.md)
- [A force took refusing and paused nodes for lost ones](force-overlooks-running-nodes.md)
- [An import's abandoned connection overwrote later rows](import-abandoned-connection.md)
- [An import changed numbers in lists, and large whole floats](import-changes-numbers.md)
- [Keys that were imported from Redis expired wrongly, or were missing](import-from-redis-expiry.md)
- [An import misread five kinds of column](import-misreads-columns.md)
- [An import refused ordinary input, and wrote invalid first rows](import-refuses-ordinary-input.md)
- [A resumed import skipped rows that the cluster no longer had](import-resumes-after-flush.md)
- [One `HSET` or a pipeline of `FT.ALTER` got a node killed at every start](index-growth-kills-node.md)
- [`INIT` accepted a partly copied or damaged backup](init-accepts-unusable-backup.md)
- [`INIT` on voters of two releases made the older ones exit](init-on-two-releases.md)
- [A field named `__key` replaced the id of a result](key-field-replaces-id.md)
- [Keys with one hash made writes and restarts quadratic](keys-with-one-hash-stall-writes.md)
- [Three lagging replicas made a current `remote` one fail its reads](lagging-holders-fail-reads.md)
- [A new replica got no stream while the old ones lagged](lagging-replicas-block-new-replica.md)
- [The second stage could overwrite a newer vector in disk mode](late-vector-overwrites-flushed-write.md)
- [A synced node with a data directory purged no log before its first checkpoint](log-grows-before-first-checkpoint.md)
- [40 MiB of Chinese text got all voters killed at every start](long-text-kills-voters.md)
- [`WITHPOSITION MIN` accepted abandoned positions](min-accepts-abandoned-positions.md)
- [Negative sums were one unit too low](negative-sums.md)
- [Faults during `INIT`, or a clone, left voters without a group](no-group-after-interrupted-init.md)
- [Voters on old disks formed a group beside a node with later writes](old-voters-ignore-later-nodes.md)
- [Deleting 80% of the data did not end `OOM`](oom-persists-after-deletes.md)
- [An outage of over 20 s discarded a first stage](outage-discards-first-stage.md)
- [An overload made admitted and routed searches late](overload-delays-admitted-searches.md)
- [An overload under writes made a replica stop answering](overload-under-writes-stalls-replica.md)
- [A matrix in a partition directory replaced all stored vectors](partitioned-matrix-replaces-vectors.md)
- [A space in the password file became part of the password](password-file-trailing-space.md)
- [Stock clients resent a paused or a large pipeline](paused-and-large-pipelines-are-resent.md)
- [Phrases blocked writes, and outlasted their `TIMEOUT`](phrases-block-writes.md)
- [A Chinese or Japanese prefix ignored the order of its characters](prefix-ignores-character-order.md)
- [`prune` deleted all backups of one of two copies of a cluster](prune-merges-copied-clusters.md)
- [One failed `lstat` made `prune` delete the blocks of a backup](prune-trusts-partial-listing.md)
- [redisvl's text queries were refused for a dash between spaces](punctuation-as-alternative.md)
- [One `QUANTILE` of a list got a node killed](quantile-allocates-before-charging.md)
- [Queries for a rare brand missed its products](rare-brand-queries-miss-their-products.md)
- [Reads got their node killed, and their idle buffers made it refuse writes](reads-exceed-their-budget.md)
- [A replica rebuilt its graph, and never served, beside a node that could send it](rebuild-never-ends-beside-donor.md)
- [A refusal overtook the replies to earlier reads](refusal-overtakes-deferred-reads.md)
- [A refused start on an unfinished restore let `INIT` reuse the original's name](refused-start-marks-restore.md)
- [A `remote` replica whose synced graph was unusable fetched snapshots without end](remote-replica-has-no-rebuild.md)
- [Removed fine codes stayed in memory, uncounted](removed-fine-codes-stay-in-memory.md)
- [The digest of a restored backup of 20M vectors differed from its source's](restored-digest-differs.md)
- [A repeated restore trusted the page cache after a failed fsync](resumed-restore-trusts-page-cache.md)
- [A rollback to 0.4.0 can exceed the memory](rollback-exceeds-memory.md) (an estimate remains)
- [A rolling restart gave routed writes an unknown outcome](rolling-restart-times-out-routed-writes.md)
- [A router took gigabytes with a limit of 128 MB](routed-replies-exceed-client-memory.md)
- [A timed-out routed write overwrote its client's later one](routed-write-overwrites-later-one.md)
- [A new router took the history of its first address](router-selects-first-history.md)
- [A router wrote to a primary whose history it had left](router-writes-to-superseded-primary.md)
- [Plain searches leaked the primary's memory](sampled-queries-kill-primary.md)
- [A replica that replaced its links, or whose checkpoint did not fit, was killed at every start](second-graph-kills-replica.md)
- [The second stage took the link from the stream](second-stage-starves-stream.md)
- [The shard count changed the memory of indexes without vectors](shard-count-multiplies-memory.md)
- [Eight silent replicas blocked a routed read for 30 s](silent-replicas-block-routed-read.md)
- [Two simultaneous forces forked without a partition](simultaneous-forces.md)
- [Sorts grew an index past the memory limit](sorts-grow-index-past-limit.md)
- [A stalled write of a dropped store landed in the reloaded one](stalled-flusher-overwrites-reloaded-store.md)
- [Turkish, Russian and Romanian words missed their inflections](stems-miss-inflections.md)
- [A stop word with `FILTER` matched everything](stop-word-with-filter.md)
- [A tag prefix lost the space beside its `*`](tag-affix-loses-space.md)
- [An unreadable block spoiled all later backups](unreadable-block-is-reused.md)
- [The upgrade from 0.3.0 got all voters killed at every start](upgrade-kills-voters.md)
- [`verify --delete-damaged` deleted a block that a new backup had repaired](verify-deletes-repaired-block.md)
- [A routed write hid that an earlier one was abandoned](write-hides-abandoned-write.md)
- [`FT.TAGVALS`, `FIRST_VALUE` and `FT.CREATE` were refused below their limits](wrong-refusals-of-small-results.md)
- [After a burst of writes, the second stage stops yielding to the stream](burst-suspends-stream-priority.md)
- [A search trusted the hits of one cluster, and missed another](searches-miss-a-second-cluster.md)
- [A router's closed-loop clients were refused, and an overload went undetected](closed-loop-clients-get-refusals.md)
- [New replicas in disk mode add little capacity until they have all vectors](disk-replicas-add-no-capacity.md)
- [The effort of a large index followed noise](effort-follows-noise.md)
- ["Not in my category" missed the query's brand if every product had one](exclusion-filter-misses-brands-of-all-products.md)
- [The recall of opposed filters fell with the size of the index](filtered-recall-falls-with-size.md)
- [A hard topic made frequent searches exact, and the cluster collapsed](hard-topic-makes-searches-exact.md)
- [Popular vectors fill a slow link](popular-vectors-fill-slow-link.md)
- [A rebuilt replica trailed its primary on uniform vectors](rebuilt-replica-trails-on-uniform-vectors.md)
- [Clients that reconnect after a timeout got few answers](reconnecting-clients-collapse-goodput.md)
- [The router gave the primary searches while replicas idled](routed-searches-load-primary.md)
- [Searches took the cores that writes needed](searches-take-cores-of-writes.md)
- [A range around the mean of the data missed matches](short-codes-miss-ranges-near-the-mean.md)
- [Two syncs that did not end in time](unexplained-syncs.md)
- [Each change of the catalog logged all of it](catalog-in-every-record.md)
- [The history checker could not end at full size](checker-waits-for-constant-position.md)
- [A late claim fenced a voter that only lagged](claim-fences-lagging-voter.md)
- [The sync's congestion control had lost its tests](congestion-tests-removed.md)
- [An exact search ranked by fine codes](exact-search-uses-fine-codes.md)
- [Frequent queries missed rewritten neighbors, or scanned for ever](exempt-queries-miss-new-vectors.md)
- [An export with a value that its index refuses did not import](export-with-refused-value.md)
- [Two nodes that were forced in turn, each while the other hung, forked](force-beside-hung-forced-node.md)
- [Two forces forked although both reached a third node](forces-through-common-node.md)
- [A forwarded search got its `TIMEOUT` twice](forwarded-search-restarts-timeout.md)
- [Scattered deletes of vectors did not end a shortage of the process](free-slots-under-process-shortage.md)
- [A replica whose disk hung held routed reads without end](hung-disk-holds-routed-reads.md)
- [An import's resent row overwrote another client's write](import-resends-applied-rows.md)
- [A node that restarted during its force blocked every other force](incomplete-force-blocks-others.md)
- [A large reply delayed other routed reads beyond their `TIMEOUT`](large-reply-blocks-routed-reads.md)
- [A load that did not fit was killed while it built its filter indexes](load-killed-inside-a-segment.md)
- [A router whose machine was gone blocked `UPGRADE FINALIZE` for 15 minutes](lost-host-keeps-connection.md)
- [Replies took seconds in an overload](overload-replies-take-seconds.md)
- [Parked reads panicked when their node stopped](parked-reads-panic-at-shutdown.md)
- [A deposed primary planned beside its successor's records](plan-ahead-races-successor.md)
- [`prune` exited with 0 after it had found a damaged backup](prune-succeeds-despite-damage.md)
- [A search aborted its node when the quantizer was replaced](quantizer-switch-aborts-search.md)
- [A range missed the matches of a query that is much longer than the vectors](range-of-long-query-misses-matches.md)
- [A syncing replica kept 64 MiB for its peers without regard to its memory](relay-cache-ignores-memory.md)
- [The restart of a read replica stopped all voters of a restored cluster](restored-node-fences-voters.md)
- [Seed 17689 failed, and two checks of the simulation had become weaker](simulation-exemptions.md)
- [A router that lacked CPU time answered almost nothing in time](starved-router-collapses.md)
- [An unreadable sector ended a node at each start, and nodes did not return to their files](unreadable-file-without-primary.md)
- [Clients that sent one long pipeline each were refused](uploads-count-as-overload.md)
- [A users file whose lines end in a carriage return lost its users](users-file-with-carriage-returns.md)
- [Bug 89: a round trip of over 1.2 s left no primary](very-distant-nodes.md)
- [Under a new primary, a replica of 0.4.0 kept a low recall](former-replica-has-low-recall.md)
- [A range near the mean of many clusters missed over 1% of its matches](range-among-clusters-misses-matches.md)
- [A primary whose writes were late still got routed searches](busy-primary-gets-routed-searches.md)
- [A filter that rejects most neighbors ended in a traversal that missed clusters](clustered-filter-ends-in-traversal.md)
- [With `SQ4`, a range missed 1.3% of its matches](fine-codes-miss-range-matches.md)
- [Large values were copied before the free memory was checked](large-copies-before-the-check.md)
- [A lone primary on an old disk escaped its fence by adding a voter](old-primary-adds-voter.md)
- [Replicas that miss `UPGRADE FINALIZE` stay ready](outdated-replicas-stay-ready.md)
- [A large routed read waited for memory that it held itself](routed-replies-wait-for-own-memory.md)
- [A saturated disk counted as hung](saturated-disks-fail-routed-reads.md)
- [A memory check stalled writes while it read a graph](scrub-stalls-writes.md)
- [A product of a small series misses its series among loose categories (open above 2^19 vectors)](series-among-loose-categories.md)
- [A node that stopped failed the routed reads that were over 3 s old](stopping-node-fails-old-routed-reads.md)
- [The benchmark of a sync spent minutes on its final check](sync-benchmark-checks-for-minutes.md)
- [A node gave up an unreadable log for one that lacked its writes](unreadable-log-yields-to-old-disks.md)
- [One range seemed to count half of its matches (the checker was wrong)](range-counted-half-once.md)
- [A checkpoint that cannot fit takes the log's last space](failed-allocation-takes-last-space.md)
- [The first record of a leadership fills the last space of a disk](first-record-fills-disk.md)
- [redis-py's float `timeout` and `max_idle` are refused](float-times-refused.md)
- [Idle threads keep pages whose blocks are all free](idle-threads-keep-freed-pages.md)
- [A Parquet export does not import beside two dimensions of one field](import-checks-indexes-for-null.md)
- [An import drops a NaN from a short Parquet list](import-drops-nan-of-short-list.md)
- [`import --rename` of an object does nothing](import-ignores-renamed-object.md)
- [A connected majority had no primary while one of it needed a snapshot (open)](lagging-voter-blocks-majority.md)
- [One large record got a node killed in its redo on a tmpfs](large-record-kills-tmpfs-redo.md)
- [`prune` deletes a backup of 0.4.0 from before a force](prune-ignores-force-after-upgrade.md)
- [A resent `FT.CURSOR READ` skips a page](resent-cursor-read-skips-page.md)
- [The rollback estimate refused data that 0.4.0 had admitted](rollback-estimate-too-high.md)
- [A new router selected one of two diverged copies whose voters did not serve](router-selects-copy-without-voters.md)
- [A backup needs more memory for its redo than its source ever used](slow-backup-exceeds-memory-in-redo.md)
- [`FT.AGGREGATE` sorts the distance of an unnamed range as text](unnamed-range-sorts-as-text.md)
- [The backfill of a very wide hash stalled writes](wide-hash-stalls-backfill.md)
- [The primary of two voters accepts no write after the other has synced again](primary-of-two-voters-hangs.md)
