//! Transfers between nodes in one process, with failing donors and relays.

mod large_data;
mod node;
mod second_stage;
#[path = "../../../store/tests/snapshot/source.rs"]
#[allow(dead_code, reason = "the store's tests use the rest")]
mod source;

use node::{Fault, Network, Node};
use source::{Source, create_options};
use std::sync::Arc;
use std::time::Duration;
use vecgraft_log::LogEntry;
use vecgraft_store::{
    Damage, ExportSnapshot, LoadedStore, LoaderOptions, SnapshotError, Store, StoreOptions,
};
use vecgraft_transfer::TransferError;

/// About 4 MB, in some 25 vector and link chunks.
const KEY_COUNT: u32 = 20_000;

struct Cluster {
    source: Source,
    network: Network,
    /// The origin comes first.
    donors: Vec<Node>,
    donor_stores: Vec<Arc<Store>>,
    total_bytes: u64,
}

impl Cluster {
    async fn start(donor_count: u32) -> Self {
        Self::start_with(Source::new(1, 4, KEY_COUNT), donor_count).await
    }

    async fn start_with(source: Source, donor_count: u32) -> Self {
        let network = Network::default();
        let mut donor_stores = vec![source.store.clone()];
        donor_stores.extend(
            (1..donor_count)
                .map(|index| Arc::new(Store::create(create_options(5 * index)).unwrap())),
        );
        let mut donors = Vec::new();
        for store in &donor_stores {
            source.update_replica(store);
            donors.push(network.start_node(Some(store.clone())).await);
        }
        let total_bytes = source.store.begin_snapshot().get_total_bytes();
        Self {
            source,
            network,
            donors,
            donor_stores,
            total_bytes,
        }
    }

    /// Makes every chunk that is read from now on newer than the manifests issued so far.
    fn write_documents(&mut self) {
        self.source.write_documents(500);
        self.donor_stores
            .iter()
            .for_each(|store| self.source.update_replica(store));
    }

    async fn sync_replica(&mut self) {
        let replica = self.network.start_node(None).await;
        let fetch = replica.begin_fetch(7).await.unwrap();
        self.write_documents();
        self.assert_exact_copy(fetch.run().await.unwrap());
        assert_eq!(replica.transfer.get_progress(), None);
    }

    fn assert_exact_copy(&mut self, LoadedStore { store, redo_until }: LoadedStore) {
        store
            .redo(
                self.source
                    .get_entries(store.get_cursor().log_index, redo_until),
            )
            .unwrap();
        assert_eq!(store.verify(), Ok(()));
        self.source.assert_equal_state(&store);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn repeat_a_chunk_whose_checksum_fails() {
    let mut cluster = Cluster::start(1).await;
    cluster.donors[0].plan_fault(Fault::Corruption, cluster.total_bytes / 2);
    cluster.sync_replica().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn finish_from_other_donors_when_the_origin_dies_or_stalls() {
    for fault in [Fault::Death, Fault::Stall] {
        let mut cluster = Cluster::start(3).await;
        cluster.donors[0].plan_fault(fault, cluster.total_bytes / 20);
        cluster.sync_replica().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_loaded_chunks_when_the_only_donor_is_replaced() {
    // Documents come first, and are about a third of the bytes.
    for percent in [15, 50] {
        let mut cluster = Cluster::start(1).await;
        let fault_bytes = cluster.total_bytes * percent / 100;
        cluster.donors[0].plan_fault(Fault::Death, fault_bytes);
        let replica = cluster.network.start_node(None).await;
        let fetch = replica.begin_fetch(7).await.unwrap();
        let (manifest, run) = (fetch.get_manifest().clone(), tokio::spawn(fetch.run()));
        while cluster.donors[0].get_sent_bytes() < fault_bytes {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        let store = Arc::new(Store::create(create_options(9)).unwrap());
        cluster.source.update_replica(&store);
        let kept_bytes = replica.transfer.get_progress().unwrap().received_bytes;
        let new_donor = cluster.network.start_node(Some(store)).await;
        cluster.assert_exact_copy(run.await.unwrap().unwrap());
        assert_eq!(new_donor.get_join_count(), 0);
        let (sent_bytes, missing_bytes) =
            (new_donor.get_sent_bytes(), cluster.total_bytes - kept_bytes);
        // Progress counts each loaded chunk with this estimate, so one repeated chunk fails the test.
        let requested_chunks = new_donor.list_requested_chunks().into_iter();
        let requested_bytes: u64 = requested_chunks
            .map(|id| manifest.estimate_chunk_bytes(id))
            .sum();
        assert!(
            (1..=missing_bytes).contains(&requested_bytes),
            "requested_bytes {requested_bytes}, missing_bytes {missing_bytes}"
        );
        // Codes and fingerprints do not shrink on the wire, and the messages add to them.
        assert!(
            kept_bytes > 0 && sent_bytes < missing_bytes + kept_bytes / 100,
            "sent_bytes {sent_bytes}, missing_bytes {missing_bytes}, kept_bytes {kept_bytes}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn join_once_while_the_origin_refuses_chunk_connections() {
    let mut cluster = Cluster::start(1).await;
    cluster.donors[0].plan_fault(Fault::ChunkRefusal, 0);
    let replica = cluster.network.start_node(None).await;
    let run = tokio::spawn(replica.begin_fetch(7).await.unwrap().run());
    while cluster.donors[0].get_read_count() < 6 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    cluster.donors[0].end_fault();
    cluster.assert_exact_copy(run.await.unwrap().unwrap());
    assert_eq!(cluster.donors[0].get_join_count(), 1);
}

/// The origin admits four members at a time.
#[tokio::test(flavor = "multi_thread")]
async fn wait_for_a_busy_origin_when_no_member_reaches_another() {
    let mut cluster = Cluster::start_with(Source::new(1, 4, 2000), 1).await;
    let mut members = Vec::new();
    for _ in 0..10 {
        let member = cluster.network.start_node(None).await;
        member.plan_fault(Fault::Death, 0);
        members.push((member.begin_fetch(3).await.unwrap(), member));
    }
    let runs = (members.into_iter()).map(|(fetch, node)| (tokio::spawn(fetch.run()), node));
    for (run, _node) in Vec::from_iter(runs) {
        cluster.assert_exact_copy(run.await.unwrap().unwrap());
    }
    assert_eq!(cluster.donors[0].get_join_count(), 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn share_one_manifest_and_survive_a_failing_relay() {
    for fault in [Fault::Death, Fault::Stall] {
        let mut cluster = Cluster::start(1).await;
        let (mut members, mut fetches) = (Vec::new(), Vec::new());
        for _ in 0..5 {
            members.push(cluster.network.start_node(None).await);
        }
        members[0].plan_fault(fault, cluster.total_bytes / 20);
        for (member, shard_count) in members.iter().zip([1, 7, 24, 48, 96]) {
            fetches.push(member.begin_fetch(shard_count).await.unwrap());
            cluster.source.commit_batch(Vec::new(), &[]);
        }
        let cursor = fetches[0].get_manifest().get_cursor();
        assert!(
            fetches
                .iter()
                .all(|fetch| fetch.get_manifest().get_cursor() == cursor)
        );
        cluster.write_documents();
        let runs: Vec<_> = fetches
            .into_iter()
            .map(|fetch| tokio::spawn(fetch.run()))
            .collect();
        for run in runs {
            cluster.assert_exact_copy(run.await.unwrap().unwrap());
        }
        let relayed_bytes: u64 = members.iter().map(Node::get_sent_bytes).sum();
        assert!(
            relayed_bytes > cluster.total_bytes / 20,
            "relayed_bytes {relayed_bytes}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn share_the_manifest_of_an_idle_member_only_while_the_redo_is_short() {
    let mut cluster = Cluster::start(1).await;
    let begin_fetch = async |cluster: &mut Cluster| {
        cluster.write_documents();
        let member = cluster.network.start_node(None).await;
        let fetch = member.begin_fetch(7).await.unwrap();
        // Longer than the time for which a member counts as advancing.
        tokio::time::sleep(Duration::from_millis(2100)).await;
        (fetch.get_manifest().get_cursor(), fetch)
    };
    let (first_cursor, _first_fetch) = begin_fetch(&mut cluster).await;
    let (cursor, _fetch) = begin_fetch(&mut cluster).await;
    assert_eq!(cursor, first_cursor);

    let entries = (1..=2 * first_cursor.log_index).map(|index| LogEntry {
        index,
        header: Default::default(),
        record: vec![0; (cluster.total_bytes / first_cursor.log_index) as usize].into(),
    });
    let log = &cluster.donors[0].log;
    log.append(entries.collect()).unwrap();
    log.sync_entries().unwrap();
    assert_ne!(begin_fetch(&mut cluster).await.0, first_cursor);
}

#[tokio::test(flavor = "multi_thread")]
async fn use_other_donors_beside_a_member_only_once_the_origin_fails() {
    for has_origin_failure in [false, true] {
        let mut cluster = Cluster::start(3).await;
        let idle_member = cluster.network.start_node(None).await;
        let _idle_fetch = idle_member.begin_fetch(3).await.unwrap();
        if has_origin_failure {
            cluster.donors[0].plan_fault(Fault::Death, cluster.total_bytes / 2);
        }
        cluster.sync_replica().await;
        let other_bytes: u64 = cluster.donors[1..].iter().map(Node::get_sent_bytes).sum();
        assert_eq!(other_bytes > 0, has_origin_failure);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_before_the_transfer_when_memory_is_insufficient() {
    let cluster = Cluster::start(1).await;
    let replica = cluster.network.start_node(None).await;
    let options = StoreOptions {
        memory_limit_bytes: 1 << 20,
        ..create_options(1)
    };
    let result = replica
        .transfer
        .begin_fetch(options, LoaderOptions::default())
        .await;
    assert!(matches!(
        result,
        Err(TransferError::Snapshot(
            SnapshotError::InsufficientMemory { .. }
        ))
    ));
    assert!(cluster.donors[0].get_sent_bytes() < 16 << 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn adopt_the_shared_graph_by_fetching_links_only() {
    let mut cluster = Cluster::start(1).await;
    cluster.write_documents();
    let replica = cluster.network.start_node(None).await;
    let fetch = replica.transfer.begin_fetch(
        create_options(3),
        LoaderOptions {
            fail_renumbering: true,
            ..LoaderOptions::default()
        },
    );
    let store = Arc::new(fetch.await.unwrap().run().await.unwrap().store);
    assert!(matches!(store.verify(), Err(Damage::Graph(_))));
    store.rebuild_graphs();
    cluster.write_documents();
    cluster.source.update_replica(&store);
    assert!(!store.holds_shared_graph());
    let entries = cluster.source.entries.iter().cloned();
    let entries = entries.map(|(index, record)| LogEntry {
        index,
        header: Default::default(),
        record,
    });
    replica.log.append(entries.collect()).unwrap();

    let sent_bytes = cluster.donors[0].get_sent_bytes();
    replica
        .transfer
        .adopt_shared_graph(store.clone())
        .await
        .unwrap();
    assert!(store.holds_shared_graph());
    assert!(cluster.donors[0].get_sent_bytes() - sent_bytes < cluster.total_bytes * 3 / 4);
    cluster.source.assert_equal_state(&store);
}
