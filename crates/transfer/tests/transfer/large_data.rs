//! Documents and manifests that are far larger than a chunk.

use crate::Cluster;
use crate::node::Fault;
use crate::source::{Source, create_options};
use bytes::Bytes;
use std::time::Duration;
use vecgraft_model::WriteCommand;
use vecgraft_store::{
    ChunkId, ChunkPart, ExportSnapshot, GraphHeader, Loader, LoaderOptions, Manifest, SnapshotError,
};

const MIB: usize = 1 << 20;

/// The field is indexed, so it stays in its document.
fn write_value(source: &mut Source, key: &str, byte_count: usize) {
    let command = WriteCommand::HashSet {
        key: key.to_owned().into(),
        fields: vec![("number".into(), vec![b'0'; byte_count].into())],
        replies_ok: false,
    };
    source.commit_batch(vec![command], &[]);
}

fn sum_chunk_bytes(source: &Source, manifest: &Manifest) -> u64 {
    let mut bytes = Vec::new();
    let chunk_sizes = manifest.list_chunks().into_iter().map(|chunk_id| {
        (source.store.read_chunk(manifest, chunk_id, &mut bytes)).unwrap();
        bytes.len() as u64
    });
    chunk_sizes.sum()
}

#[test]
fn size_a_snapshot_by_counted_bytes_whatever_the_order_of_the_documents() {
    let mut source = Source::new(1, 4, 0);
    write_value(&mut source, "first", 4 * MIB);
    source.insert_keys(0..10_000);
    write_value(&mut source, "last", 8 * MIB);
    source.delete_keys(0..5000);
    for byte_count in [MIB, 2 * MIB] {
        write_value(&mut source, "replaced", byte_count);
    }
    let manifest = source.store.begin_snapshot();
    let (estimate, actual) = (
        manifest.get_total_bytes(),
        sum_chunk_bytes(&source, &manifest),
    );
    assert!(
        estimate.abs_diff(actual) < actual / 100,
        "estimate {estimate}, actual {actual}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn load_each_part_of_a_documents_chunk_once() {
    const MAX_BYTES: usize = 300;
    let mut source = Source::new(1, 4, 2000);
    write_value(&mut source, "large", 10 * MAX_BYTES);
    let manifest = source.store.begin_snapshot();
    let loader = Loader::new(
        create_options(7),
        LoaderOptions::default(),
        manifest.clone(),
    )
    .unwrap();
    let (mut bytes, mut large_count) = (Vec::new(), 0);
    for chunk_id in manifest.list_chunks() {
        while let Some(first_rank) = loader.find_next_rank(chunk_id) {
            let read_part = |first_rank, slice_offset, output: &mut Vec<u8>| {
                let part = ChunkPart {
                    first_rank,
                    max_bytes: MAX_BYTES,
                    slice_offset,
                };
                let bounds = source
                    .store
                    .read_chunk_part(&manifest, chunk_id, part, output)?;
                // The length prefix of the last document is not counted.
                assert!(
                    output.len() <= MAX_BYTES + 2 || !matches!(chunk_id, ChunkId::KeyRange { .. })
                );
                Ok(bounds)
            };
            let bounds = match read_part(first_rank, None, &mut bytes) {
                Err(SnapshotError::LargeDocument(document)) => {
                    large_count += 1;
                    let mut slice = Vec::new();
                    while bytes.len() < document.byte_count {
                        read_part(document.rank, Some(bytes.len()), &mut slice).unwrap();
                        bytes.extend_from_slice(&slice);
                    }
                    assert_eq!(crc_fast::crc32_iscsi(&bytes), document.checksum);
                    document.get_bounds(source.get_last_index())
                }
                result => result.unwrap(),
            };
            let load_part = || loader.load_chunk_part(chunk_id, first_rank, bounds, &bytes);
            assert_eq!(load_part().unwrap(), loader.is_chunk_loaded(chunk_id));
            assert!(!load_part().unwrap());
        }
    }
    assert_eq!(large_count, 1);
    let mut cluster = Cluster::start_with(source, 1).await;
    cluster.assert_exact_copy(loader.finish().unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn relay_documents_that_grow_after_the_manifest() {
    let mut source = Source::new(1, 4, 2000);
    (0..6).for_each(|index| write_value(&mut source, &index.to_string(), 1));
    let mut cluster = Cluster::start_with(source, 1).await;
    let mut members = Vec::new();
    for shard_count in [1, 7, 24] {
        let member = cluster.network.start_node(None).await;
        members.push((member.begin_fetch(shard_count).await.unwrap(), member));
    }
    (0..6).for_each(|index| write_value(&mut cluster.source, &index.to_string(), 3 * MIB));
    let runs = members
        .into_iter()
        .map(|(fetch, node)| (tokio::spawn(fetch.run()), node));
    for (run, _node) in Vec::from_iter(runs) {
        cluster.assert_exact_copy(run.await.unwrap().unwrap());
    }
}

/// The document takes longer than the time after which a fetch without progress fails.
#[tokio::test(flavor = "multi_thread")]
async fn count_the_bytes_of_an_incomplete_document_as_progress() {
    let mut source = Source::new(1, 4, 0);
    write_value(&mut source, "large", 4 * MIB);
    let mut cluster = Cluster::start_with(source, 1).await;
    cluster.donors[0].plan_fault(
        Fault::Throttling {
            bytes_per_second: 180_000,
        },
        0,
    );
    let replica = cluster.network.start_node(None).await;
    let fetch = replica.begin_fetch(7).await.unwrap();
    cluster.assert_exact_copy(fetch.run().await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn send_no_graph_header_to_a_donor() {
    let mut source = Source::with_dimension(1, 4, 2000, 256);
    source.finish_background_work();
    let headers = source.store.begin_snapshot().take_graph_headers();
    let header_bytes = Bytes::from(headers[0].clone()).len() as u64;
    assert!(header_bytes > 50_000, "header_bytes {header_bytes}");
    let cluster = Cluster::start_with(source, 2).await;
    // The other donor then also sends the documents.
    cluster.donors[0].plan_fault(Fault::ChunkRefusal, 0);
    let replica = cluster.network.start_node(None).await;
    let fetch = replica.begin_fetch(7).await.unwrap();
    assert_eq!(fetch.run().await.unwrap().store.verify(), Ok(()));
    let received_bytes = cluster.donors[1].get_received_bytes();
    assert!(
        received_bytes < header_bytes,
        "received_bytes {received_bytes}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn send_the_graph_headers_to_three_members_which_relay_them() {
    let mut source = Source::with_dimension(1, 4, 2000, 256);
    source.finish_background_work();
    let cluster = Cluster::start_with(source, 1).await;
    let (mut members, mut sent_byte_counts) = (Vec::new(), Vec::new());
    for _ in 0..16 {
        let member = cluster.network.start_node(None).await;
        members.push((member.begin_fetch(3).await.unwrap(), member));
        sent_byte_counts.push(cluster.donors[0].get_sent_bytes());
    }
    assert!(
        sent_byte_counts[15] < 4 * sent_byte_counts[0],
        "{sent_byte_counts:?}"
    );
    let (fetch, _member) = members.pop().unwrap();
    assert_eq!(fetch.run().await.unwrap().store.verify(), Ok(()));
}

#[test]
fn encode_a_graph_header_on_demand_as_it_was_when_the_snapshot_began() {
    let mut source = Source::with_dimension(1, 4, 2000, 256);
    source.finish_background_work();
    let header = source.store.begin_snapshot().take_graph_headers().remove(0);
    assert!(matches!(header, GraphHeader::Captured(_)));
    let expected = Bytes::from(header.clone());
    source.commit_batch(vec![WriteCommand::FlushAll], &[]);
    assert!(Bytes::from(header) == expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn leave_large_documents_that_change_in_transit_to_the_redo() {
    let mut source = Source::new(1, 4, 10);
    // They have vectors, and exceed what the sockets buffer.
    let keys = ["a:0", "b:1", "a:2"];
    keys.iter()
        .for_each(|key| write_value(&mut source, key, 24 * MIB));
    let mut cluster = Cluster::start_with(source, 1).await;
    let bytes_per_second = 200_000;
    cluster.donors[0].plan_fault(Fault::Throttling { bytes_per_second }, 0);
    let replica = cluster.network.start_node(None).await;
    let run = tokio::spawn(replica.begin_fetch(7).await.unwrap().run());
    while cluster.donors[0].get_sent_bytes() < MIB as u64 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    write_value(&mut cluster.source, keys[0], 1);
    write_value(&mut cluster.source, keys[1], 25 * MIB);
    cluster.source.delete_keys(2..3);
    cluster.donors[0].end_fault();
    cluster.assert_exact_copy(run.await.unwrap().unwrap());
    // No document was sent twice.
    assert!(cluster.donors[0].get_sent_bytes() < 75 * MIB as u64);
}

#[tokio::test(flavor = "multi_thread")]
async fn send_large_documents_to_a_fast_replica_while_a_slow_one_receives_them() {
    let mut source = Source::new(1, 4, 0);
    for key in ["first", "second"] {
        write_value(&mut source, key, 30 * MIB);
    }
    let mut cluster = Cluster::start_with(source, 1).await;
    let bytes_per_second = 50_000;
    cluster.donors[0].plan_fault(Fault::Throttling { bytes_per_second }, 0);
    let slow_replica = cluster.network.start_node(None).await;
    let slow_run = tokio::spawn(slow_replica.begin_fetch(7).await.unwrap().run());
    while cluster.donors[0].get_sent_bytes() < 200_000 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    cluster.donors[0].exempt_new_connections();
    let replica = cluster.network.start_node(None).await;
    let run = replica.begin_fetch(3).await.unwrap().run();
    // The slow replica needs 10 minutes.
    let loaded = tokio::time::timeout(Duration::from_secs(120), run).await;
    slow_run.abort();
    cluster.assert_exact_copy(loaded.unwrap().unwrap());
}
