//! Transfers of the vectors to stores that have finished their first stage.

use crate::Cluster;
use crate::node::{Fault, Node};
use crate::source::{Source, create_options};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::task::JoinHandle;
use vecgraft_model::{ReadCommand, WriteCommand};
use vecgraft_store::{ExecuteReads, LoadedStore, Store};
use vecgraft_transfer::TransferError;

const KEY_COUNT: u32 = 8000;
const DIMENSION: u32 = 256;
const VECTOR_BYTES: u64 = 4 * (KEY_COUNT * DIMENSION) as u64;

async fn start_cluster(donor_count: u32) -> Cluster {
    Cluster::start_with(
        Source::with_dimension(1, 4, KEY_COUNT, DIMENSION),
        donor_count,
    )
    .await
}

async fn load_first_stage(cluster: &Cluster) -> (Node, Arc<Store>) {
    let replica = cluster.network.start_node(None).await;
    let fetch = replica.begin_fetch(7).await.unwrap();
    let LoadedStore { store, .. } = fetch.run().await.unwrap();
    assert_eq!(store.verify(), Ok(()));
    assert_eq!(store.get_local_vector_percent(), 0);
    (replica, Arc::new(store))
}

fn spawn_second_stage((replica, store): &(Node, Arc<Store>)) -> JoinHandle<()> {
    let (transfer, store) = (replica.transfer.clone(), store.clone());
    tokio::spawn(async move { transfer.fetch_vectors(store, drop).await })
}

async fn wait_for_progress(store: &Store) {
    while store.get_local_vector_percent() < 50 {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn request_no_vectors_until_the_stream_has_caught_up() {
    let mut cluster = start_cluster(1).await;
    let replica = load_first_stage(&cluster).await;
    *replica.0.catch_up_time.lock() = Instant::now() + Duration::from_secs(3600);
    let read_count = cluster.donors[0].get_read_count();
    let stage = spawn_second_stage(&replica);
    while cluster.donors[0].get_read_count() == read_count {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert_eq!(replica.1.get_local_vector_percent(), 0);
    *replica.0.catch_up_time.lock() = Instant::now();
    stage.await.unwrap();
    cluster.source.assert_equal_state(&replica.1);
}

#[tokio::test(flavor = "multi_thread")]
async fn leave_the_slots_for_which_the_donor_is_ahead_to_the_stream() {
    let mut cluster = start_cluster(1).await;
    let replica = load_first_stage(&cluster).await;
    // The source alone reuses slots.
    cluster.source.delete_keys(0..KEY_COUNT / 4);
    (0..10).for_each(|_| cluster.write_documents());
    let stage = spawn_second_stage(&replica);
    wait_for_progress(&replica.1).await;
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert!(replica.1.get_local_vector_percent() < 100);
    cluster.source.update_replica(&replica.1);
    stage.await.unwrap();
    cluster.source.assert_equal_state(&replica.1);
}

#[tokio::test(flavor = "multi_thread")]
async fn finish_from_another_donor_when_the_origin_dies_or_stalls() {
    for fault in [Fault::Death, Fault::Stall] {
        let mut cluster = start_cluster(2).await;
        let replica = load_first_stage(&cluster).await;
        let origin = &cluster.donors[0];
        origin.plan_fault(fault, origin.get_sent_bytes() + VECTOR_BYTES / 20);
        spawn_second_stage(&replica).await.unwrap();
        cluster.source.assert_equal_state(&replica.1);
    }
}

/// A second donor that exists from the start may send nearly everything before the fault.
#[tokio::test(flavor = "multi_thread")]
async fn finish_from_a_donor_that_appears_after_the_origin_has_failed() {
    for fault in [Fault::Death, Fault::Stall] {
        let mut cluster = start_cluster(1).await;
        let replica = load_first_stage(&cluster).await;
        let store = Arc::new(Store::create(create_options(9)).unwrap());
        cluster.source.update_replica(&store);
        let origin = &cluster.donors[0];
        let fault_bytes = origin.get_sent_bytes() + VECTOR_BYTES / 20;
        origin.plan_fault(fault, fault_bytes);
        let stage = spawn_second_stage(&replica);
        while origin.get_sent_bytes() < fault_bytes {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        let donor = cluster.network.start_node(Some(store)).await;
        stage.await.unwrap();
        assert!(donor.get_sent_bytes() > VECTOR_BYTES * 3 / 4);
        cluster.source.assert_equal_state(&replica.1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn relay_vectors_between_members() {
    let mut cluster = start_cluster(1).await;
    let mut replicas = Vec::new();
    for _ in 0..4 {
        replicas.push(load_first_stage(&cluster).await);
    }
    for stage in Vec::from_iter(replicas.iter().map(spawn_second_stage)) {
        stage.await.unwrap();
    }
    let relayed_bytes: u64 = replicas.iter().map(|(node, _)| node.get_sent_bytes()).sum();
    assert!(
        relayed_bytes > VECTOR_BYTES / 20,
        "relayed_bytes {relayed_bytes}"
    );
    (replicas.iter()).for_each(|(_, store)| cluster.source.assert_equal_state(store));
}

#[tokio::test(flavor = "multi_thread")]
async fn fetch_a_first_stage_from_a_replica_without_vectors() {
    let cluster = start_cluster(1).await;
    let (_, store) = load_first_stage(&cluster).await;
    let _donor = cluster.network.start_node(Some(store.clone())).await;
    cluster.donors[0].plan_fault(Fault::ChunkRefusal, 0);
    let (_, copy) = load_first_stage(&cluster).await;
    assert_eq!(copy.get_cursor(), store.get_cursor());
}

fn write_payloads(source: &mut Source, keys: Range<u32>, byte: u8) {
    let create_command = |key: u32| WriteCommand::HashSet {
        key: key.to_string().into(),
        fields: vec![("payload".into(), vec![byte; 16_000].into())],
        replies_ok: false,
    };
    source.commit_batch(keys.map(create_command).collect(), &[]);
}

/// The only donor is behind, so its chunks lack the payloads whose writes the replica has deferred.
#[tokio::test(flavor = "multi_thread")]
async fn install_deferred_writes_without_blaming_the_donor() {
    let mut source = Source::new(1, 4, 0);
    (0..25).for_each(|index| write_payloads(&mut source, 100 * index..100 * (index + 1), 1));
    // It frees their first slots.
    write_payloads(&mut source, 0..100, 2);
    let mut cluster = Cluster::start_with(source, 2).await;
    let (replica, store) = load_first_stage(&cluster).await;
    cluster.donors[0].plan_fault(Fault::Death, 0);
    let old_byte_counts = store.count_vector_bytes();
    write_payloads(&mut cluster.source, 0..50, 3);
    cluster.source.update_replica(&store);
    assert_eq!(store.count_vector_bytes(), old_byte_counts);
    let report_error =
        |error| assert!(!matches!(error, Some(TransferError::VectorMismatch { .. })));
    (replica.transfer.fetch_vectors(store.clone(), report_error)).await;
    let commands = [ReadCommand::HashGetAll { key: "0".into() }];
    assert_eq!(
        store.read(&commands).replies,
        cluster.source.store.read(&commands).replies
    );
}
